/** Service code, clients and the administrator, with a record of what each of them saw. */
@NullMarked
package dev.untaint.simulator.workload;

import org.jspecify.annotations.NullMarked;
