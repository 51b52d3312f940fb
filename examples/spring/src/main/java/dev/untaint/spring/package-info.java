/** Two Spring Boot services that embed their shards, and call each other over their own HTTP clients. */
@NullMarked
package dev.untaint.spring;

import org.jspecify.annotations.NullMarked;
