/** The cluster file: every node's identity and addresses, and the cluster's settings. */
@NullMarked
package dev.untaint.config;

import org.jspecify.annotations.NullMarked;
