/** The JSON of inputs, outputs, payloads and fields. */
@NullMarked
package dev.untaint.json;

import org.jspecify.annotations.NullMarked;
