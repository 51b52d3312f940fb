/** Primitive collections for millions of request ids, names and rows. */
@NullMarked
package dev.untaint.analysis.trace.collection;

import org.jspecify.annotations.NullMarked;
