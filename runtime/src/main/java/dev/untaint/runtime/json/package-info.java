/** The JSON of inputs, outputs, payloads and fields. */
@NullMarked
package dev.untaint.runtime.json;

import org.jspecify.annotations.NullMarked;
