package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.worklist.RowOutcomes;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.analysis.report.worklist.WorklistView;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.SignOff;
import dev.untaint.server.admin.cache.RepairList;
import dev.untaint.server.admin.cache.Reports;
import dev.untaint.server.admin.cache.ResultLease;
import dev.untaint.server.admin.cache.WorklistBuilder;
import dev.untaint.server.admin.cache.WorklistSection;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls that list, release and sign off the rows that need a person. The coordinator answers them. */
public final class WorklistEndpoints {
    private static final String PATH = "/v1/repairs/{id}/worklist";
    /** A new column goes at the end, since scripts may read them by index. */
    private static final List<String> COLUMNS = List.of(("effect_id request_id service type status payload"
                    + " sign_off/actor sign_off/time sign_off/note later_sign_offs undone_by_repair repeated open"
                    + " later_status ambiguous digest key new_payload outcome reconciled error due cause_effect_id"
                    + " may_have_other_id")
            .split(" "));

    private static final String OTHER_ID_MEMBER = "may_have_other_id";

    private static final int MAX_EFFECT_IDS = 10_000;
    private static final int MAX_NOTE_LENGTH = 1_000;
    private static final int MAX_NAMED_IDS = 10;

    /** Each {@code reviewed} member is the sum over the chosen categories or rows, as the signer saw them. */
    private record SignOffRequest(
            @Nullable String note,
            @Nullable List<String> effectIds,
            @Nullable String service,
            @Nullable String type,
            @Nullable String handler,
            @Nullable String status,
            boolean all,
            @Nullable Long reviewedTotal,
            @Nullable Long reviewedOpen,
            @Nullable Long reviewedDigest,
            @Nullable Boolean executed) {
        boolean releases(SignOff.Category category) {
            return matches(category) && (status != null || !category.status().equals(HeldReleases.CHANGED_STATUS));
        }

        boolean matches(SignOff.Category category) {
            boolean isChild = category.status().equals(Worklist.HELD_CHILD_STATUS);
            return (service == null || service.equals(category.service()))
                    && (type == null || ((!isChild || status != null) && type.equals(category.type())))
                    && (handler == null || (isChild && handler.equals(category.type())))
                    && (status == null || status.equals(category.status()));
        }
    }

    private record Row(long effectId, SignOff.Category category) {}

    private final AdminServices services;
    private final LocalReplicas local;
    private final Reports reports;

    public WorklistEndpoints(AdminServices services, Reports reports) {
        this.reports = reports;
        this.services = services;
        local = services.local();
    }

    public void register(RoutesConfig routes) {
        new WorklistParts(services).register(routes);
        Routing routing = services.routing();
        routes.get(
                PATH,
                routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::listItems),
                QueryCheck.acceptList(RepairList.EFFECTS.getFilters()).add("open"));
        routes.get(PATH + "/summary", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::getSummary));
        routes.post(PATH + "/releases", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::releaseRows));
        routes.post(PATH + "/sign-offs", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::signOff));
    }

    private ResultLease<WorklistSection> getWorklist(Context context, @Nullable String callId)
            throws InterruptedException {
        long repairId = Parameters.getRepairId(context);
        if (local.getStatus(repairId).phase() != RepairStatus.Phase.DONE) {
            throw ApiException.createConflict("repair " + repairId + " has no worklist until it is done");
        }
        // Only the groups know whether they have new rows.
        int lastEpoch = Collections.max(WorklistBuilder.listDoneEpochs(local).values());
        List<String> versions = services.groups()
                .getFromAll(
                        WorklistParts.VERSION_PATH + "?last_epoch=" + lastEpoch,
                        String.class,
                        LeaderClient.LONG_TIMEOUT);
        return reports.getReport(repairId, false).getWorklist(List.of(lastEpoch, versions), callId);
    }

    private WorklistView createView(Context context, Worklist worklist) {
        return worklist.createView(listSignOffs(Parameters.getRepairId(context)));
    }

    private List<SignOff> listSignOffs(long repairId) {
        return local.readCoordinator(
                coordinator -> coordinator.getAdminRecords().listSignOffs(repairId));
    }

    private void getSummary(Context context) throws InterruptedException {
        try (ResultLease<WorklistSection> lease = getWorklist(context, context.header(LeaderClient.CALL_ID_HEADER))) {
            WorklistSection section = lease.result();
            Json.respond(
                    context,
                    section.convertResponse(
                            createView(context, section.worklist()).createSummary()));
        }
    }

    private void listItems(Context context) throws Exception {
        try (ResultLease<WorklistSection> lease = getWorklist(context, context.header(LeaderClient.CALL_ID_HEADER))) {
            writeItems(context, lease.result());
        }
    }

    private void writeItems(Context context, WorklistSection section) throws Exception {
        WorklistView view = createView(context, section.worklist());
        Parameters.checkChoice(context, "status", Worklist.STATUSES);
        boolean open = Parameters.isTrue(context, "open");
        boolean anyState = context.queryParam("open") == null;
        Predicate<JsonNode> filter = services.createFilter(context, RepairList.EFFECTS.getFilters())
                .and(row -> anyState || open == row.path("open").asBoolean());
        Predicate<JsonNode> mayHaveOtherId = createOtherIdCheck().or(createLostReleaseCheck(context, section, view));
        if (!Lists.isPaged(context)) {
            local.submit(
                    context,
                    AuditEntry.EXPORT,
                    "repair " + Parameters.getRepairId(context),
                    "worklist",
                    new MetadataCommand.Barrier());
        }
        if (Lists.isPaged(context)) {
            Json.respond(
                    context,
                    section.convertResponse(markOtherIds(
                            section.readPage(view, context.queryParam("cursor"), Lists.getLimit(context), filter),
                            mayHaveOtherId)));
        } else {
            RowJson.setGapHeaders(context, section.gaps());
            Lists.respond(context, RowJson.addGapColumn(COLUMNS, section.gaps()), (cursor, limit) -> {
                Lists.Page page = markOtherIds(section.readPage(view, cursor, limit, filter), mayHaveOtherId);
                if (!section.gaps().isEmpty()) {
                    page.items().forEach(RowJson::markIncomplete);
                }
                return page;
            });
        }
    }

    private void signOff(Context context) throws InterruptedException {
        SignOffRequest request = Json.readBody(context, SignOffRequest.class);
        String note = validate(request, "sign-off");
        long signedCount;
        try (ResultLease<WorklistSection> lease = getComputedWorklist(context)) {
            signedCount = submitSignOff(context, request, note, lease.result());
            if (!Boolean.FALSE.equals(request.executed)) {
                respondToSignOff(context, lease.result(), signedCount);
                return;
            }
        }
        // The emits of the signed effects have new rows.
        try (ResultLease<WorklistSection> lease = getComputedWorklist(context)) {
            respondToSignOff(context, lease.result(), signedCount);
        }
    }

    private void respondToSignOff(Context context, WorklistSection section, long signedCount) {
        ObjectNode summary =
                section.convertResponse(createView(context, section.worklist()).createSummary());
        Json.respond(context, summary.put("signed", signedCount));
    }

    private ResultLease<WorklistSection> getComputedWorklist(Context context) throws InterruptedException {
        try {
            return getWorklist(context, null);
        } catch (ApiException error) {
            // A 202 would say that the call was accepted.
            throw error.isNotReady() ? ApiException.createUnavailable("the worklist is being computed") : error;
        }
    }

    private void releaseRows(Context context) throws InterruptedException, IOException {
        SignOffRequest request = Json.readBody(context, SignOffRequest.class);
        String note = validate(request, "release");
        if (request.reviewedTotal != null
                || request.reviewedOpen != null
                || request.reviewedDigest != null
                || Boolean.TRUE.equals(request.executed)) {
            throw ApiException.createInvalid(
                    "executed: true, reviewed_digest, reviewed_total and reviewed_open apply only to a sign-off");
        }
        try (ResultLease<WorklistSection> lease = getComputedWorklist(context)) {
            submitRelease(context, request, note, lease.result());
        }
    }

    /** Excludes a concurrent sign-off, after which an effect must not be released. */
    private synchronized void submitRelease(
            Context context, SignOffRequest request, String note, WorklistSection section) throws IOException {
        Worklist worklist = section.worklist();
        WorklistView view = createView(context, worklist);
        Set<Long> ids = request.effectIds == null
                ? Set.of()
                : parseEffectIds(request.effectIds, worklist).boxed().collect(Collectors.toSet());
        if (mayHaveLostRelease(context, worklist) && (ids.isEmpty() || request.executed == null)) {
            throw ApiException.createConflict("nothing is released: " + Confirmation.LOST_RELEASE_TEXT);
        }
        HeldReleases releases = createReleases(context, section, view);
        for (long id : ids) {
            if (!releases.isReleasable(id, worklist.listCategories(id).getFirst())) {
                throw ApiException.createConflict(
                        "nothing is released: " + formatRowId(worklist, id) + " is not held, or is signed off");
            }
        }
        if (ids.isEmpty()
                && !request.all
                && view.createSummary().categories().stream()
                        .noneMatch(counts -> HeldReleases.STATUSES.contains(counts.status())
                                && request.releases(counts.toCategory()))) {
            throw ApiException.createInvalid("no held row of the worklist has that service, type and status");
        }
        String scope = Stream.of(request.effectIds, request.service, request.type, request.handler, request.status)
                .filter(Objects::nonNull)
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
        local.submit(
                context,
                "worklist.release",
                "repair " + Parameters.getRepairId(context),
                note + ": " + (scope.isEmpty() ? "all" : scope),
                new MetadataCommand.Barrier());
        Predicate<JsonNode> mayHaveOtherId = createOtherIdCheck();
        Set<Long> skippedIds = new HashSet<>();
        long releasedCount = releases.releaseRows(row -> {
            if (!ids.isEmpty()) {
                return ids.contains(WorklistSection.getEffectId(row));
            }
            boolean isChosen = request.releases(WorklistSection.getCategory(row));
            if (isChosen && mayHaveOtherId.test(row)) {
                skippedIds.add(WorklistSection.getEffectId(row));
                return false;
            }
            return isChosen;
        });
        if (releasedCount < ids.size()) {
            throw ApiException.createConflict("only " + releasedCount + " of the " + ids.size() + " rows are released;"
                    + " the others have a running attempt, or are changed effects with a compensator or a reconciler,"
                    + " or an earlier release has listed them, or has paired them with an executed effect");
        }
        Json.respond(context, Map.of("released", releasedCount, "skipped", skippedIds.size()));
    }

    /**
     * Matches the rows with an unknown outcome in a restored cluster. The original may have executed
     * such an effect under another id, so a second attempt under this one is not safe.
     */
    private Predicate<JsonNode> createOtherIdCheck() {
        List<Fork> forks = local.readCoordinator(Coordinator::getPolicy).forks();
        return row -> !forks.isEmpty()
                && row.path(RowJson.OUTCOME_MEMBER).asString("").equals(Json.formatConstant(EffectStatus.UNKNOWN));
    }

    /** Returns whether an accepted loss may have dropped a release or a sign-off of the work that a row holds. */
    private boolean mayHaveLostRelease(Context context, Worklist worklist) {
        RepairStatus status = local.getStatus(Parameters.getRepairId(context));
        Repair repair = status.repair();
        return repair.kind() == RepairKind.REAPPLY
                || Confirmation.mayRepeatLostRelease(status.counts())
                || Objects.requireNonNull(repair.findCommit()).isAdopted()
                || worklist.hasLossSince(repair.createdMillis() - Timestamps.MAX_SKEW_MILLIS);
    }

    /** Matches the open rows that can be released, if {@link #mayHaveLostRelease}. */
    private Predicate<JsonNode> createLostReleaseCheck(Context context, WorklistSection section, WorklistView view) {
        if (!mayHaveLostRelease(context, section.worklist())) {
            return _ -> false;
        }
        HeldReleases releases = createReleases(context, section, view);
        return row -> row.path("open").asBoolean()
                && releases.isReleasable(WorklistSection.getEffectId(row), WorklistSection.getCategory(row));
    }

    private static Lists.Page markOtherIds(Lists.Page page, Predicate<JsonNode> mayHaveOtherId) {
        page.items().stream().filter(mayHaveOtherId).forEach(row -> ((ObjectNode) row).put(OTHER_ID_MEMBER, true));
        return page;
    }

    private HeldReleases createReleases(Context context, WorklistSection section, WorklistView view) {
        return new HeldReleases(
                services,
                section,
                view,
                Objects.requireNonNull(WorklistBuilder.listDoneEpochs(local).get(Parameters.getRepairId(context))));
    }

    /** Returns the number of signed rows. One at a time, so that each sign-off is checked against all earlier ones. */
    private synchronized long submitSignOff(
            Context context, SignOffRequest request, String note, WorklistSection section) {
        Worklist worklist = section.worklist();
        String actor = AccessControl.getIdentity(context).name();
        List<SignOff> earlier = listSignOffs(Parameters.getRepairId(context));
        WorklistView view = worklist.createView(earlier);
        // A client repeats a call whose response was lost, and that must add nothing.
        Predicate<SignOff> isSame =
                other -> other.actor().equals(actor) && other.note().equals(note);
        long[] requestedIds = request.effectIds == null
                ? new long[0]
                : parseEffectIds(request.effectIds, worklist).toArray();
        List<Row> rows = selectRows(request, requestedIds, worklist).stream()
                .filter(row -> view.isOpen(row.effectId, row.category)
                        || view.listSignOffs(row.effectId, row.category).stream()
                                .noneMatch(isSame))
                .toList();
        long[] effectIds = rows.stream().mapToLong(Row::effectId).toArray();
        List<SignOff.CategorySize> categories = request.effectIds == null
                ? selectCategories(request, view, earlier.stream().filter(isSame))
                : List.of();
        if (effectIds.length > 0 || !categories.isEmpty()) {
            long repairId = Parameters.getRepairId(context);
            SignOff signOff = new SignOff(
                    repairId,
                    actor,
                    local.getClusterTimeMillis(),
                    note,
                    effectIds,
                    categories,
                    null,
                    rows.stream()
                            .mapToLong(row -> worklist.getVersion(row.effectId, row.category)
                                    .number())
                            .toArray());
            String outcomeText =
                    recordOutcomes(createReleases(context, section, view), earlier, signOff, request.executed);
            local.submit(
                    context,
                    "worklist.sign_off",
                    "repair " + repairId,
                    describe(signOff, worklist) + outcomeText,
                    new MetadataCommand.AddSignOff(signOff));
        }
        return effectIds.length
                + categories.stream()
                        .mapToLong(SignOff.CategorySize::effectCount)
                        .sum();
    }

    /**
     * Has the shards record the outcomes of the rows that {@code signOff} covers. That precedes the sign-off, which
     * would otherwise close a row whose emit is not held yet. Returns the text for the audit log.
     */
    private static String recordOutcomes(
            HeldReleases releases, List<SignOff> earlier, SignOff signOff, @Nullable Boolean executed) {
        Worklist worklist = releases.section().worklist();
        WorklistView signed = worklist.createView(
                Stream.concat(earlier.stream(), Stream.of(signOff)).toList());
        long[] ids = worklist.outcomes
                .streamIds()
                .filter(id ->
                        worklist.awaitsOutcome(id) || worklist.outcomes.findOutcome(id) != RowOutcomes.Outcome.UNKNOWN)
                .filter(id -> worklist.listCategories(id).stream()
                        .anyMatch(category -> signed.listSignOffs(id, category).contains(signOff)
                                && (releases.view().isOpen(id, category)
                                        || (executed != null
                                                && signOff.categories().isEmpty()))))
                .sorted()
                .toArray();
        if (executed == null) {
            checkNone(
                    Arrays.stream(ids).filter(worklist::awaitsOutcome),
                    "an unknown outcome. Ask their receiver, and give executed (--executed or --not-executed)");
            return "";
        }
        RowOutcomes.Outcome other = executed ? RowOutcomes.Outcome.NOT_EXECUTED : RowOutcomes.Outcome.EXECUTED;
        checkNone(
                Arrays.stream(ids).filter(id -> worklist.outcomes.findOutcome(id) == other),
                "the outcome " + Json.formatConstant(other));
        checkNone(
                Arrays.stream(releases.recordOutcomes(ids, executed)),
                "a running attempt, or the other outcome. The outcomes of the other rows are recorded");
        return "; " + ids.length + (executed ? " executed" : " not executed");
    }

    private static void checkNone(LongStream effectIds, String problem) {
        List<String> ids =
                effectIds.limit(MAX_NAMED_IDS).mapToObj(Ids::formatEffectId).toList();
        if (!ids.isEmpty()) {
            throw ApiException.createConflict("nothing is signed off: effects such as " + ids + " have " + problem);
        }
    }

    /** Returns the rows of {@code effectIds}, if their signer has seen their present versions. */
    private static List<Row> selectRows(SignOffRequest request, long[] effectIds, Worklist worklist) {
        List<Row> rows = Arrays.stream(effectIds)
                .boxed()
                .flatMap(id -> worklist.listCategories(id).stream().map(category -> new Row(id, category)))
                .toList();
        long digest = rows.stream()
                .mapToLong(row -> worklist.getDigest(row.effectId, row.category))
                .sum();
        if (!rows.isEmpty() && digest != Objects.requireNonNullElse(request.reviewedDigest, 0L)) {
            throw ApiException.createStaleReview(
                    "nothing is signed off: a row has changed since its repair, and the sum"
                            + " of the rows' digests differs from reviewed_digest"
                            + " (--reviewed-digest). List them again: a request"
                            + " may now rely on an effect");
        }
        return rows;
    }

    private static String formatRowId(Worklist worklist, long id) {
        return worklist.listCategories(id).getFirst().status().equals(Worklist.HELD_CHILD_STATUS)
                ? Ids.formatRequestId(id)
                : Ids.formatEffectId(id);
    }

    /** Returns the note. */
    private static String validate(SignOffRequest request, String action) {
        boolean byCategory =
                request.service != null || request.type != null || request.handler != null || request.status != null;
        if (Stream.of(request.effectIds != null, byCategory, request.all)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw ApiException.createInvalid(
                    "a " + action + " needs exactly one of: effect_ids; service, type, handler and status; all");
        }
        if (request.effectIds != null && (request.reviewedTotal != null || request.reviewedOpen != null)) {
            throw ApiException.createInvalid("reviewed_total and reviewed_open do not apply to effect_ids");
        }
        if (request.note == null || request.note.isBlank() || request.note.length() > MAX_NOTE_LENGTH) {
            throw ApiException.createInvalid(
                    "a " + action + " needs a note of 1 to " + MAX_NOTE_LENGTH + " characters");
        }
        return request.note;
    }

    private static LongStream parseEffectIds(List<String> ids, Worklist worklist) {
        if (ids.isEmpty() || ids.size() > MAX_EFFECT_IDS) {
            throw ApiException.createInvalid(
                    "effect_ids has " + ids.size() + " ids; the limits are 1 and " + MAX_EFFECT_IDS);
        }
        List<String> unknownIds = ids.stream()
                .map(String::valueOf)
                .filter(id ->
                        worklist.listCategories(WorklistSection.parseRowId(id)).isEmpty())
                .limit(MAX_NAMED_IDS)
                .toList();
        if (!unknownIds.isEmpty()) {
            throw ApiException.createInvalid("effect_ids has ids that are not on the worklist, such as " + unknownIds);
        }
        return ids.stream().mapToLong(WorklistSection::parseRowId).sorted().distinct();
    }

    /**
     * Selects the open effects of the request's categories. If none is open, all get the note as a further sign-off.
     *
     * @param sameSignOffs the earlier sign-offs with the request's actor and note
     */
    private static List<SignOff.CategorySize> selectCategories(
            SignOffRequest request, WorklistView view, Stream<SignOff> sameSignOffs) {
        List<Worklist.CategoryCounts> matches = view.createSummary().categories().stream()
                .filter(counts -> request.matches(counts.toCategory()))
                .toList();
        if (matches.isEmpty() && !request.all) {
            throw ApiException.createInvalid("no effect on the worklist has that service, type and status");
        }
        long total = matches.stream().mapToLong(Worklist.CategoryCounts::total).sum();
        long open = matches.stream().mapToLong(Worklist.CategoryCounts::open).sum();
        Set<SignOff.Category> repeated = sameSignOffs
                .flatMap(signOff -> signOff.categories().stream())
                .map(SignOff.CategorySize::category)
                .collect(Collectors.toSet());
        if (open == 0 && repeated.stream().anyMatch(request::matches)) {
            return List.of();
        }
        if (Objects.requireNonNullElse(request.reviewedTotal, total) != total
                || Objects.requireNonNullElse(request.reviewedOpen, open) != open) {
            throw ApiException.createStaleReview(
                    "nothing is signed off: the worklist has changed since it was reviewed, and now has " + total
                            + " such effects, of which " + open + " are open");
        }
        long digest =
                matches.stream().mapToLong(Worklist.CategoryCounts::digest).sum();
        if (Objects.requireNonNullElse(request.reviewedDigest, digest) != digest) {
            throw ApiException.createStaleReview("nothing is signed off: the worklist has changed since it was"
                    + " reviewed, and has other rows or other versions of them");
        }
        WorklistView.Review review = request.reviewedDigest != null
                ? WorklistView.Review.DIGEST
                : request.reviewedTotal != null ? WorklistView.Review.TOTAL : WorklistView.Review.NONE;
        return matches.stream()
                .filter(counts -> open == 0 || counts.open() > 0)
                .map(counts -> view.selectRows(counts.toCategory(), review, open == 0))
                .filter(selected -> selected.effectCount() > 0)
                .toList();
    }

    private static String describe(SignOff signOff, Worklist worklist) {
        Stream<String> categories = signOff.categories().stream()
                .map(signed -> "%d %s %s of %s"
                        .formatted(
                                signed.effectCount(),
                                signed.category().status(),
                                signed.category().type(),
                                signed.category().service()));
        return signOff.note() + ": "
                + Stream.concat(
                                categories,
                                Arrays.stream(signOff.effectIds()).mapToObj(id -> formatRowId(worklist, id)))
                        .collect(Collectors.joining(", "));
    }
}
