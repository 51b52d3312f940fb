package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.PlanEntry;
import dev.untaint.core.resubmission.Question;
import dev.untaint.core.resubmission.ResubmissionPlan;
import dev.untaint.core.resubmission.UndoneRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the {@link PlanEntry entries} of all log groups, page by page, and builds a {@link ResubmissionPlan}. */
final class PlanLoader {
    private static final class GroupList {
        final List<PlanEntry> entries = new ArrayList<>();
        Stamp id = Stamp.ZERO;
        boolean complete;
    }

    private final GroupTerm term;
    private final GroupQuestions questions;
    private final int epoch;
    private final Stamp planId;
    private final List<Closure> closures;
    private final Map<Integer, GroupList> lists = new TreeMap<>();
    private long expiredBeforeMillis;

    PlanLoader(GroupTerm term, GroupQuestions questions, int epoch) {
        this.term = term;
        this.questions = questions;
        this.epoch = epoch;
        planId = term.createStamp();
        closures = term.state.getSavedClosures();
    }

    void loadPlan(Consumer<ResubmissionPlan> onLoaded) {
        questions.askGroups(this::createQuestion, Answer.Entries.class, this::addPage, () -> {
            if (lists.values().stream().allMatch(list -> list.complete)) {
                term.submitRead(this::buildPlan, onLoaded, error -> {
                    throw error;
                });
            } else {
                loadPlan(onLoaded);
            }
        });
    }

    private @Nullable Question createQuestion(int group) {
        GroupList list = lists.computeIfAbsent(group, _ -> new GroupList());
        return list.complete ? null : new Question.ListEntries(planId, list.id, list.entries.size());
    }

    private void addPage(int group, Answer.Entries page) {
        GroupList list = Objects.requireNonNull(lists.get(group));
        if (!list.id.equals(page.listId())) {
            list.id = page.listId();
            list.entries.clear();
        }
        list.entries.addAll(page.entries());
        list.complete = page.last();
        expiredBeforeMillis = Math.max(expiredBeforeMillis, page.expiredBeforeMillis());
    }

    private ResubmissionPlan buildPlan() {
        List<PlanEntry> entries =
                lists.values().stream().flatMap(list -> list.entries.stream()).toList();
        return new ResubmissionPlan(new UndoneRequests(epoch, closures, entries, expiredBeforeMillis), entries);
    }
}
