/** The history store of a log node: immutable, memory-mapped files of records and inverted indexes. */
@NullMarked
package dev.untaint.storage;

import org.jspecify.annotations.NullMarked;
