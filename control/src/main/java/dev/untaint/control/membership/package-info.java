/** Which spare node replaces which replica of a log group, and when. */
@NullMarked
package dev.untaint.control.membership;

import org.jspecify.annotations.NullMarked;
