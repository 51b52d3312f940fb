package dev.untaint.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.model.spill.SpillException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedSpillFileTest {
    @Test
    void refusesAnAllocationThatLeavesLessThanTheMinimumFree(@TempDir Path directory) {
        var file = new MappedSpillFile(directory, directory.toFile().getTotalSpace());

        SpillException error = assertThrows(SpillException.class, () -> file.allocate(4_096));

        assertTrue(String.valueOf(error.getMessage()).contains("MiB free"), error.getMessage());
    }

    @Test
    void allocatesWhileTheMinimumStaysFree(@TempDir Path directory) {
        var file = new MappedSpillFile(directory, 1 << 20);

        assertEquals(4_096, file.allocate(4_096).capacity());

        file.delete();
    }
}
