package dev.untaint.shard.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdGeneratorTest {
    @Test
    void clusterItsRestoreAndTheRestoreOfThatShareNoEffectId() {
        List<Long> ids = new ArrayList<>();
        for (int forkCount = 0; forkCount < 3; forkCount++) {
            var generator = new IdGenerator(0);
            generator.setLimitMillis(Long.MAX_VALUE);
            generator.setFork(forkCount, forkCount == 0 ? 0 : Long.MAX_VALUE);
            for (int index = 0; index < 5_000; index++) {
                ids.add(generator.toEffectId(generator.createId(Ids.START_MILLIS + 1 + index / 700, false)));
            }
        }

        assertThat(ids).doesNotHaveDuplicates().allMatch(id -> Ids.getShardId(id) == 0);
    }
}
