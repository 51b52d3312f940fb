/** What the example applications share. */
@NullMarked
package dev.untaint.examples;

import org.jspecify.annotations.NullMarked;
