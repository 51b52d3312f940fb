/** The bodies of docs/admin-api.md, as far as the console reads them. */
declare namespace Api {
  /** An integer is a bigint if a number would lose digits. */
  type Value = null | number | bigint | string | { base64: string };
  interface Identity {
    name: string;
    role: "viewer" | "operator";
  }
  interface Token extends Identity {
    created_at: string;
    created_by: string;
  }
  /** What a list or a section of a report may lack. */
  interface Gaps {
    incomplete: boolean;
    incomplete_reasons: string[];
  }
  interface Page<Row> extends Partial<Gaps> {
    as_of?: string;
    default_max_tainted_requests?: number;
    items: Row[];
    next_cursor: string | null;
    total: number | null;
  }
  interface Request {
    request_id: string;
    parent_request_id: string | null;
    principal: string | null;
    trace_id: string | null;
    time: string | null;
    service: string | null;
    key: string | null;
    handler: string | null;
    undone_by_repair?: string | null;
  }
  interface RequestDetails extends Request {
    input: unknown;
    outcome: string | null;
    steps: Step[];
    truncated: boolean;
  }
  interface Member extends Request {
    marked: boolean;
    cause_request_id: string | null;
  }
  interface Operation {
    op: "get" | "get_all" | "at_least" | "set" | "add" | "delete" | "apply" | "send" | "emit";
    field?: string;
    value?: Value;
    before?: Value;
    delta?: Value;
    operation?: string;
    argument?: Value;
    result?: Value | boolean;
    request_id?: string;
    effect_id?: string;
    service?: string;
    key?: string;
    handler?: string;
    type?: string;
    payload?: unknown;
  }
  interface Step extends Request {
    type: "step";
    call_path: string;
    /** Only in a key's history. */
    request_time?: string;
    service: string;
    key: string;
    position: number;
    ops: Operation[];
    omitted_ops?: number;
    replay?: { repair_id: string; ops: Operation[]; new_calls: { service: string; key: string; handler: string }[] };
  }
  interface FieldChange {
    field: string;
    before: Value;
    after: Value;
  }
  interface Compensation {
    type: "compensation";
    position: number;
    repair_id: string | null;
    time: string | null;
    changes: FieldChange[];
    omitted_changes?: number;
  }
  interface TimeRange {
    from: string | null;
    to: string | null;
  }

  interface IdLists {
    request_ids: string[];
    trace_ids: string[];
  }

  interface Selector extends TimeRange {
    principal?: string;
    include?: IdLists;
    service?: string;
    handler?: string;
    trace_ids?: string[];
    exclude?: { request_ids?: string[]; trace_ids?: string[]; handlers?: string[] };
  }
  interface Selection {
    matched_requests: number;
    starts_at_retention: boolean;
    excluded_requests: number;
    undone_requests: number;
    warnings: string[];
    unknown_request_ids: string[];
    unknown_trace_ids: string[];
  }
  interface Finding {
    kind: string;
    subject: string | null;
    count: number;
  }
  /** Without a quorum of the metadata group, a status has only the required members. */
  interface Repair {
    id: string;
    state: "tracing" | "planned" | "staging" | "fencing" | "applying" | "blocked" | "done" | "cancelled";
    blocked_on: string[];
    epoch: number | null;
    marked_requests: number | null;
    tainted_requests: number | null;
    changed_fields: number | null;

    mode?: "remove" | "replay" | "resubmit" | "revert" | "reapply";
    target_repair_id?: string | null;
    pins?: string[];
    moved_requests?: number;
    starts_at_retention?: boolean;
    findings?: Finding[];
    replay?: { rerun_requests: number; restored_requests: number; new_children: number } | null;
    max_tainted_requests?: number | null;
    max_rerun_requests?: number | null;
    awaited_chain?: { service: string; key: string; field: string } | null;
    progress?: { fraction: number | null; remaining_seconds: number | null };
    created_at?: string;
    /** Only while nobody has applied the plan. */
    expires_at?: string;
    done_at?: string;
    longest_hold_millis?: number;
    reason?: string | null;
    warnings?: string[];
    selector?: {
      principal: string | null;
      from: string | null;
      to: string;
      request_id_count: number | null;
      trace_id_count: number | null;
      included_id_count: number | null;
      criteria: string | null;
    } | null;
  }
  interface Timeline {
    start: string;
    bucket_seconds: number;
    services: { service: string; requests: number[]; writes: number[] }[];
  }
  interface Flow {
    from: string;
    from_handler: string;
    to: string;
    to_handler: string;
    requests: number;
  }
  interface RequestSummary extends Gaps {
    default_max_tainted_requests: number;
    total: number;
    marked: number;
    timeline: Timeline;
    flows: Flow[];
    handlers: { service: string; handler: string; requests: number; marked_requests: number; writes: number }[];
  }
  interface ChangeSummary extends Gaps {
    total: number;
    violations: number;
    services: { service: string; fields: number; added_fields: number }[];
    effects: { service: string; type: string; status: string; count: number }[];
    held_effects: { service: string; type: string; held: number; attempted: number }[];
    top_fields: { service: string; key: string; field: string; tainted_requests: number }[];
  }
  interface HonestSummary extends Gaps {
    kept: number;
    corrected: number;
    changed_responses: number;
    failed: number;
    lost: number;
    replayable: number | null;
    default_max_rerun_requests: number | null;
    handlers: { service: string; handler: string; kept: number; changed_responses: number }[];
    stop_reasons: { service: string; handler: string; reason: string; requests: number; from: string; to: string }[];
    moved: number;
    proposed_pin: { service: string; field: string; requests: number } | null;
    new_children: { service: string; handler: string; status: "ran" | "failed" | "held"; requests: number }[];
    pinned_writes: { service: string; field: string; marked: boolean; writes: number }[];
  }
  interface ChangedResponse extends Request {
    outcome_before: string;
    output_before: unknown;
    outcome_after: string;
    output_after: unknown;
  }
  interface StoppedRequest extends Request {
    reason: string;
    pass: number | null;
  }
  interface MovedRequest extends Request {
    target_service: string;
    target_handler: string;
    key_before: string;
    key_after: string;
  }
  interface NewChild extends Request {
    status: "ran" | "failed" | "held";
    due_at: string;
  }
  interface PinnedWrite extends Change {
    request_id: string;
    principal: string;
    marked: boolean;
  }
  interface Summary {
    ready: boolean;
    error: string | null;
    as_of: string;
    committed: boolean;
    requests: RequestSummary | null;
    changes: ChangeSummary | null;
    honest_requests: HonestSummary | null;
    /** Only in a plan whose changes are computed. */
    required_confirmations?: { name: string; count: number; description: string }[];
    exposed: (Gaps & { total: number }) | null;
    lost_replies: (Gaps & { total: number }) | null;
  }
  interface Change extends FieldChange {
    service: string;
    key: string;
  }
  interface Violation {
    service: string;
    key: string;
    rule: string;
  }
  interface Effect {
    effect_id: string;
    request_id: string | null;
    service: string;
    key?: string | null;
    type: string;
    payload: unknown;
    status: string;
    new_payload?: unknown;
    outcome?: "unknown" | "executed" | "not_executed";
    reconciled?: boolean;
    error?: string;
  }
  interface SignOff {
    actor: string;
    time: string;
    note: string;
  }
  interface WorklistItem extends Effect {
    open: boolean;
    repeated: boolean;
    ambiguous: boolean;
    digest: number;
    undone_by_repair?: string | null;
    sign_off: SignOff | null;
    later_status?: string;
    may_have_other_id?: boolean;
    due?: string;
    cause_effect_id?: string;
    later_sign_offs?: SignOff[];
  }
  interface WorklistSummary extends Partial<Gaps> {
    total: number;
    open: number;
    categories: {
      service: string;
      type: string;
      status: string;
      total: number;
      open: number;

      digest: number;
    }[];
  }
  interface ChainLink {
    request: Request;
    reason: string;
    via: {
      service: string;
      key: string;
      field: string;
      read?: Operation | null;
      write?: Operation | null;
      recorded?: Value;
      corrected?: Value;
    } | null;
    cause_request_id: string | null;
    result?: "removed" | "replayed" | "restored";
    stop?: { reason: string; pass: number } | null;
  }
  interface Explanation {
    next_request_id: string | null;
    chain: ChainLink[];
  }
  interface Containments {
    in_force: boolean;
    waiting_for: string[];
    held_effects: number;
    held_children: number;
    uncounted: string[];
    all_effects_held: boolean;
    warnings: string[];
    containments: {
      principal: string;
      from: string | null;
      created_at: string;
      tainted_requests: number | null;
      problem: string | null;
    }[];
  }
  interface AuditEntry {
    time: string;
    actor: string;
    action: string;
    target: string;
    details: string;
    outcome: string;
  }
  interface Throughput {
    requests_per_second: number;
    calls_per_second: number;
    silent_shards: number;
  }
  interface PlacedShard {
    name: string;
    owner: string | null;
    serving: boolean;
    standby: string | null;
    standby_current: boolean;
    moving_to: string | null;
    calls_per_second: number;
  }
  interface ServiceProcess {
    name: string;
    service: string;
    host: string;
    state: string;
    health: string;
    served_shards: string[];
    standby_shards: string[];
  }
  interface ShardMove {
    time: string;
    shard: string;
    from: string | null;
    to: string | null;
    cause: string;
  }
  interface LogNode {
    name: string;
    ready: boolean;
  }
  interface Placement {
    awaits_heartbeats: boolean;
    failover_count: number;
    processes: ServiceProcess[];
    shards: PlacedShard[];
    moves: ShardMove[];
  }
  interface ClusterStatus {
    coordinator: string;
    pending_sends: number;
    pending_effects: number;
    down_shards: string[];
  }
}
