/** Tamberlo in the ordinary style: each entity is one JSON record, which handlers read, modify and write back. */
@NullMarked
package dev.untaint.examples.ordinary;

import org.jspecify.annotations.NullMarked;
