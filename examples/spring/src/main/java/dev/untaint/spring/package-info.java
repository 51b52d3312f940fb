/** Spring Boot services that embed their shards, and reach each other over HTTP or Kafka. */
@NullMarked
package dev.untaint.spring;

import org.jspecify.annotations.NullMarked;
