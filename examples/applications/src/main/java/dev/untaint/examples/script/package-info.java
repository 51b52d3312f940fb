/** A test application whose handlers run the list of operations in the request. */
@NullMarked
package dev.untaint.examples.script;

import org.jspecify.annotations.NullMarked;
