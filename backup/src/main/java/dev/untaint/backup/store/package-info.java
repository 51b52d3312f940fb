/** The places that can hold a backup. */
@NullMarked
package dev.untaint.backup.store;

import org.jspecify.annotations.NullMarked;
