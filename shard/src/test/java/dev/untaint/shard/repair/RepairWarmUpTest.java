package dev.untaint.shard.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.shard.Shard;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class RepairWarmUpTest {
    @Test
    void listsTheClassesOfADirectoryWithOuterOnesFirst() throws Exception {
        assertThat(RepairWarmUp.listModuleClasses(RepairWarmUp.class))
                .containsSubsequence(
                        Shard.class.getName(),
                        RepairPacer.class.getName(),
                        RepairPacer.class.getName() + "$PauseCause");
    }

    @Test
    void listsTheClassesOfAJar() throws Exception {
        assertThat(RepairWarmUp.listModuleClasses(Level.class))
                .contains("org.slf4j.Logger", "org.slf4j.helpers.NOPLogger");
    }
}
