package dev.untaint.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.runtime.handler.ServiceHost;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class RepairWarmUpTest {
    @Test
    void listsTheClassesOfADirectoryWithOuterOnesFirst() throws Exception {
        assertThat(RepairWarmUp.listModuleClasses(ServiceHost.class))
                .containsSubsequence(
                        ShardServer.class.getName(),
                        "dev.untaint.runtime.http.BufferBudget",
                        "dev.untaint.runtime.http.BufferBudget$Reservation");
    }

    @Test
    void listsTheClassesOfAJar() throws Exception {
        assertThat(RepairWarmUp.listModuleClasses(Level.class))
                .contains("org.slf4j.Logger", "org.slf4j.helpers.NOPLogger");
    }
}
