package dev.untaint.api;

import java.util.List;
import java.util.Map;

/** A set of services that are deployed together. Implementations are found by {@link java.util.ServiceLoader}. */
public interface Application {
    /** Returns the name by which a cluster file selects this application. */
    String name();

    /**
     * Builds the application's services.
     *
     * @param settings the application settings of the cluster file
     */
    List<Service> services(Map<String, String> settings);
}
