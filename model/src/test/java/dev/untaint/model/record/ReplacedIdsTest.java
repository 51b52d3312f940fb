package dev.untaint.model.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The original sent the children 11 and 12 to one key and handler, and 13 to another. */
class ReplacedIdsTest {
    private static final long REQUEST_ID = 21;
    private static final long CHILD_ID = 22;
    private static final long FIRST_SITE = 101;

    @Test
    void pairsAChildWithTheSameSiteAndInput() {
        assertThat(listReplacedIds(new Rerun.ChildSite(CHILD_ID, FIRST_SITE, false, 0, 0, 0)))
                .containsExactly(11L);
    }

    @Test
    void takesAChildWithAnotherInputForEachSiblingWithItsTarget() {
        assertThat(listReplacedIds(new Rerun.ChildSite(CHILD_ID, FIRST_SITE, true, 0, 0, 0)))
                .containsExactly(11L, 12L);
    }

    @Test
    void takesAChildWithoutASiteForEachDescendant() {
        assertThat(listReplacedIds()).containsExactly(11L, 12L, 13L);
    }

    private static List<Long> listReplacedIds(Rerun.ChildSite... childSites) {
        List<Rerun.PriorDescendant> descendants = List.of(
                new Rerun.PriorDescendant(11, FIRST_SITE, 7, 1, true, 0),
                new Rerun.PriorDescendant(12, 102, 7, 2, true, 0),
                new Rerun.PriorDescendant(13, 103, 8, 1, true, 0));
        var rerun = new Rerun(
                1,
                10,
                REQUEST_ID,
                0,
                List.of(),
                List.of(),
                20,
                List.of(),
                List.of(11L, 12L, 13L),
                List.of(FIRST_SITE, 102L, 103L),
                0,
                List.of(childSites),
                List.of(),
                descendants,
                false,
                0,
                0,
                List.of(),
                0,
                List.of(),
                Ids.NONE);
        return new RequestInfo(REQUEST_ID, 20, "buyer", TraceId.NONE, rerun)
                .createChild(CHILD_ID)
                .listReplacedIds();
    }
}
