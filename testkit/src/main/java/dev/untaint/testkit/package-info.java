/** A whole cluster inside one JVM, for testing services and their repairs. */
@NullMarked
package dev.untaint.testkit;

import org.jspecify.annotations.NullMarked;
