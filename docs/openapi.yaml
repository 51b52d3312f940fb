openapi: 3.1.0
info:
  title: Untaint admin API
  version: 0.4.0
  description: Every log node serves every call. admin-api.md has the rules for errors, lists, selectors, bounds and sign-offs.
security:
  - token: []

paths:
  /v1/requests:
    get:
      tags: [Find]
      description: 'Commands, about oldest first. Without `principal` or `trace_id` it scans from `from` on, also past `to`, since a child may start long after its `time`. Children that have not started are not listed. Those that only a replay has run come last.'
      parameters:
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/trace_id'
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Request'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/Request'}}}
        default: {$ref: '#/components/responses/Error'}

  /v1/requests/{id}:
    get:
      tags: [Find]
      description: 'One request, with its steps. A child that only a replay has run has one step at position 0, whose `replay` has its ops and calls.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/RequestDetails'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/key-history:
    get:
      tags: [Find]
      description: "A key's steps and compensations, newest first. Every `get_all` matches `field`. `from` and `to` compare a step's own `time`."
      parameters:
        - {name: service, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/field'
        - $ref: '#/components/parameters/writes'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {oneOf: [{$ref: '#/components/schemas/Step'}, {$ref: '#/components/schemas/Compensation'}]}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {oneOf: [{$ref: '#/components/schemas/Step'}, {$ref: '#/components/schemas/Compensation'}]}}}
        default: {$ref: '#/components/responses/Error'}

  /v1/services/{service}/state:
    get:
      tags: [State]
      description: "A service's keys with their fields, for operators. See state.md."
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/KeyValues'}}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/KeyValues'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [State]
      description: Sets the fields of up to 16 MiB of lines. After an error, some may be set. Repeat the call with the same `import_id`.
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
        - {name: first_line, in: query, schema: {type: integer}, description: The number of the first line in errors.}
        - {name: import_id, in: query, schema: {type: string}, description: 'Up to 64 letters, digits, `-` and `_`. For 24 hours, a call skips each field to which a call with the same id has last given the same value.'}
      requestBody:
        required: true
        content:
          application/jsonl: {schema: {$ref: '#/components/schemas/KeyValues'}}
      responses:
        '200':
          description: All keys are durable
          content:
            application/json: {schema: {type: object, properties: {keys: {type: integer}}}}
        default: {$ref: '#/components/responses/Error'}

  /v1/services/{service}/changes:
    get:
      tags: [State]
      description: "A page of a service's change feed, for operators. 410 if changes after the cursor have expired."
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string, default: start}, description: '`start`, `now` or a `next_cursor`.'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [items, next_cursor, has_more]
                properties:
                  items:
                    type: array
                    items:
                      $ref: '#/components/schemas/KeyValues'
                      properties:
                        position: {type: integer, description: It rises for each key.}
                        request_id: {type: [string, 'null']}
                        repair_epoch: {type: [integer, 'null']}
                  next_cursor: {type: string}
                  has_more: {type: boolean}
        default: {$ref: '#/components/responses/Error'}

  /v1/selections:
    post:
      tags: [Select]
      description: 'Counts what a selector marks, and changes nothing.'
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/SelectionRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Selection'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/time-range:
    get:
      tags: [Select]
      description: Parses times as people type them. See command-line.md.
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/TimeRange'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/id-files:
    post:
      tags: [Select]
      description: 'Parses a file of ids of at most 16 MiB, which with `Content-Encoding: gzip` may hold 512 MiB.'
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/IdLists'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs:
    post:
      tags: [Repairs]
      description: Creates a repair.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/RepairRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/RepairId'}}
        default: {$ref: '#/components/responses/Error'}
    get:
      tags: [Repairs]
      description: The status of every repair.
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Repair'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/resubmit:
    post:
      tags: [Repairs]
      description: Creates a repair that restores the honest requests which this one has removed. 409 unless it has committed.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/RestoreRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/RepairId'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/revert:
    post:
      tags: [Repairs]
      description: Creates a repair that restores all requests which this one has removed. 409 unless it has committed.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/RestoreRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/RepairId'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}:
    get:
      tags: [Repairs]
      description: The status of a repair.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Repair'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/apply:
    post:
      tags: [Repairs]
      description: Applies a plan.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/ApplyRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Repair'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/cancel:
    post:
      tags: [Repairs]
      description: 'Cancels a repair. 409 once it has committed, and with `only_if_planned` once it has been applied.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/CancelRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Repair'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/summary:
    get:
      tags: [Reports]
      description: 'Responds at once. `refresh=true` discards a finished report, and waits for a trace that starts after the call.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/refresh'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Summary'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/requests:
    get:
      tags: [Reports]
      description: Each removed request.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/marked'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Member'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/Member'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/changes:
    get:
      tags: [Reports]
      description: Each changed field.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/key'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Change'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/Change'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/effects:
    get:
      tags: [Reports]
      description: Each effect of a removed or rerun request.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/status'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Effect'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/Effect'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/violations:
    get:
      tags: [Reports]
      description: "The changed keys that break a rule. A key's shard evaluates it on its current fields, with a plan's values in place."
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Violation'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/Violation'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/exposed:
    get:
      tags: [Reports]
      description: 'The queries that were served a corrupted value. One that restarted and got the repaired value, or failed with 503, is not.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/ExposedQuery'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/ExposedQuery'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/undone:
    get:
      tags: [Reports]
      description: 'Each removed request that is not marked, with its input. It has no pages.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/UndoneRequest'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/replayed:
    get:
      tags: [Reports]
      description: Each honest request that a replay keeps.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: restored, in: query, schema: {type: boolean}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/ReplayedRequest'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/ReplayedRequest'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/responses:
    get:
      tags: [Reports]
      description: The kept requests whose response would have differed.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: newly_failed, in: query, schema: {type: boolean}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/ReplayedRequest'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/ReplayedRequest'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/stopped:
    get:
      tags: [Reports]
      description: Each honest request that could not run again.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/reason'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/StoppedRequest'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/StoppedRequest'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/moved:
    get:
      tags: [Reports]
      description: The requests that now call or send to another key.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/MovedRequest'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/MovedRequest'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/new-children:
    get:
      tags: [Reports]
      description: Each child request that the repair adds.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/status'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/NewChild'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/NewChild'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/pinned-writes:
    get:
      tags: [Reports]
      description: The writes that a pin keeps, of the requests that the repair removes or marks.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/field'
        - $ref: '#/components/parameters/marked'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/PinnedWrite'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/PinnedWrite'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/lost-replies:
    get:
      tags: [Reports]
      description: "A forged value may have ended or blocked these callees' processes, which no record shows. If so, remove the request by its id."
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/LostReply'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/LostReply'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/marked-children:
    get:
      tags: [Reports]
      description: The child requests that a selector matches, although their senders are kept. It has no pages.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/MarkedChild'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/orphans:
    get:
      tags: [Reports]
      description: "The kept child requests whose sender's step is among an accepted loss. No trace reaches them, so remove a tainted one by its id. It has no pages."
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - {name: parent_undone, in: query, schema: {type: boolean}}
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Orphan'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/external-calls:
    get:
      tags: [Reports]
      description: What the removed requests have sent to services outside Untaint, and what reruns no longer send. It has no pages.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/handler'
        - $ref: '#/components/parameters/principal'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/ExternalCall'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/timed-out:
    get:
      tags: [Reports]
      description: "The commands that the fence held until they failed. It has no pages, and is incomplete if a shard has crashed since the selector's end."
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/TimedOutCommand'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/expired-work:
    get:
      tags: [Reports]
      description: The pending children and effects of expired requests that the selector concerns, and those that the repair has stopped.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/ExpiredWork'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/resubmission/requests:
    get:
      tags: [Reports]
      description: 'The remaining requests of a resubmission that release 0.2.0 had not finished, with their inputs.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/explain:
    get:
      tags: [Reports]
      description: "Why `request_id` is a member, or the last member that wrote a field. 404 if the repair does not concern it. For a field it reads at most the last 16,384 writes, and then the members' writes."
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/request_id'
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/key'
        - $ref: '#/components/parameters/field'
        - $ref: '#/components/parameters/group'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Explanation'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/worklist:
    get:
      tags: [Worklist]
      description: 'The effects and held children that need a person. 409 before `done`.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/service'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/status'
        - $ref: '#/components/parameters/open'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/WorklistRow'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/WorklistRow'}}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/worklist/summary:
    get:
      tags: [Worklist]
      description: The counts by category.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/WorklistSummary'}}
        '202': {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/worklist/sign-offs:
    post:
      tags: [Worklist]
      description: Signs off rows. 503 while the list is being computed. Repeating it with the same token and note adds nothing.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/RowChoice'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/WorklistSummary'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/repairs/{id}/worklist/releases:
    post:
      tags: [Worklist]
      description: Releases the chosen held rows that are not signed off. A `changed` row is chosen only by its id or by that `status`. 409 for an id that is not held.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/RowChoice'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Released'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/containments:
    get:
      tags: [Contain]
      description: 'The contained principals, and what they hold.'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Containments'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [Contain]
      description: 'Contains a principal, and responds once that is durable.'
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/ContainmentRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Containments'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/containments/lift:
    post:
      tags: [Contain]
      description: 'Lifts a containment. If there is none, nothing changes.'
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/LiftRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Containments'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/children:
    get:
      tags: [Children]
      description: 'The child requests that wait, and all interrupted requests. See child-requests.md.'
      parameters:
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Child'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/children/dismissals:
    post:
      tags: [Children]
      description: Removes interrupted requests from that list.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/DismissRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Dismissed'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/requests/{id}/abort:
    post:
      tags: [Children]
      description: 'Ends an interrupted command with an idempotency key, so that its client cannot resume it. 404 if there is none, and 409 with the reason if it cannot be aborted.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}

  /v1/identity:
    get:
      tags: [Access]
      description: The caller.
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Identity'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/tokens:
    get:
      tags: [Access]
      description: The named tokens. It needs an operator.
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/Token'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [Access]
      description: Creates a named token.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Identity'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/NewToken'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/tokens/{name}:
    delete:
      tags: [Access]
      description: 'Revokes a token, from the next call on.'
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/audit-sequence:
    get:
      tags: [Access]
      description: 'The value for the header `Untaint-Audit-Sequence`.'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/AuditSequence'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/audit:
    get:
      tags: [Access]
      description: 'The audit log, newest first.'
      parameters:
        - $ref: '#/components/parameters/actor'
        - $ref: '#/components/parameters/action'
        - $ref: '#/components/parameters/target'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: A stream of rows, or with `limit` a page
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/AuditEntry'}}
            text/csv: {}
            application/json:
              schema:
                $ref: '#/components/schemas/Page'
                properties: {items: {type: array, items: {$ref: '#/components/schemas/AuditEntry'}}}
        default: {$ref: '#/components/responses/Error'}

  /v1/status:
    get:
      tags: [Cluster]
      description: The state of the cluster.
      parameters:
        - $ref: '#/components/parameters/group'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Status'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/health:
    get:
      tags: [Cluster]
      description: The partial failures and the zones. It responds also while a log has no leader.
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/ClusterHealth'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/log-nodes:
    get:
      tags: [Cluster]
      description: Whether each log node is ready.
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/LogNode'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/throughput:
    get:
      tags: [Cluster]
      description: The current load. Poll it to draw a series.
      parameters:
        - $ref: '#/components/parameters/group'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Throughput'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/release-effects:
    post:
      tags: [Cluster]
      description: Lets a restored cluster run its effects and compensators.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                without_reapply: {type: boolean, description: 'Also ends the wait for a `reapply`, in any cluster, so forged effects may run.'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [awaited_repair_ids, awaits_reapply]
                properties:
                  awaits_reapply: {type: boolean, description: 'All effects still wait for a `reapply`.'}
                  awaited_repair_ids: {type: array, items: {type: string}, description: 'Applied repairs that have not committed. If there is one, only compensators are released, and you repeat the call when it is done.'}
        default: {$ref: '#/components/responses/Error'}

  /v1/duplicate-effects:
    get:
      tags: [Cluster]
      description: 'The held effects of a restored cluster that the original may have executed under other ids. It fails if a shard does not answer. See backup.md.'
      parameters:
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {$ref: '#/components/schemas/DuplicateEffect'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/duplicate-effects/resolutions:
    post:
      tags: [Cluster]
      description: Executes or discards effects of that list. After a 503, some may be resolved.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [effect_ids, action]
              properties:
                effect_ids: {type: array, items: {type: string}, description: 'At most 1,000.'}
                action: {enum: [execute, discard]}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [effect_ids]
                properties:
                  effect_ids: {type: array, items: {type: string}, description: Those that this call has resolved.}
        default: {$ref: '#/components/responses/Error'}

  /v1/checkpoints:
    post:
      tags: [Cluster]
      description: Seals the history of every log group, or of `group`.
      parameters:
        - $ref: '#/components/parameters/group'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}

  /v1/groups/{group}/accept-loss:
    post:
      tags: [Cluster]
      description: 'Resumes a log group that has stopped for a loss, and else gets 409. A retry with the same `Untaint-Call-Id` header gets 200 if an earlier attempt has resumed the group.'
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/AcceptedLoss'}}
        default: {$ref: '#/components/responses/Error'}

  /health/live:
    get:
      tags: [Cluster]
      description: '200 while the process runs. It needs no token.'
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Health'}}
        default: {$ref: '#/components/responses/Error'}

  /health/ready:
    get:
      tags: [Cluster]
      description: '200 or 503. It needs no token.'
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Health'}}
        default: {$ref: '#/components/responses/Error'}

  /metrics:
    get:
      tags: [Cluster]
      description: "The node's metrics, for Prometheus. See monitoring.md."
      responses:
        '200':
          description: OK
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/history:
    get:
      tags: [History]
      description: 'Every step of every command, and every activation, in any order. `details=true` adds the steps without ops, and what a check of a replay needs.'
      parameters:
        - $ref: '#/components/parameters/group'
        - $ref: '#/components/parameters/shard_ids'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/details'
      responses:
        '200':
          description: One row per line
          content:
            application/jsonl: {schema: {oneOf: [{$ref: '#/components/schemas/Step'}, {$ref: '#/components/schemas/Activation'}, {$ref: '#/components/schemas/EffectAttempt'}]}}
        default: {$ref: '#/components/responses/Error'}

  /v1/history/offsets:
    get:
      tags: [History]
      description: The range of a group's history.
      parameters:
        - {name: group, in: query, required: true, schema: {type: integer}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Offsets'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/history/page:
    get:
      tags: [History]
      description: 'At most 16,777,216 offsets, as one zstd frame in the format of `HistoryPageWriter`. Without `details` a step takes about 11 bytes, and has no time, handler, call path or effects. 410 if a part has expired.'
      parameters:
        - {name: group, in: query, required: true, schema: {type: integer}}
        - {name: from_offset, in: query, required: true, schema: {type: integer}}
        - {name: to_offset, in: query, required: true, schema: {type: integer}}
        - $ref: '#/components/parameters/trace_ids'
        - $ref: '#/components/parameters/details'
        - $ref: '#/components/parameters/key_slice'
      responses:
        '200':
          description: OK
          content:
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/history/replica/offsets:
    get:
      tags: [History]
      description: "Like `/v1/history/offsets`, on the called node's own replica, which may be behind its leader."
      parameters:
        - $ref: '#/components/parameters/group'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Offsets'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/history/replica/page:
    get:
      tags: [History]
      description: "Like `/v1/history/page`, on the called node's own replica."
      parameters:
        - $ref: '#/components/parameters/group'
        - {name: from_offset, in: query, required: true, schema: {type: integer}}
        - {name: to_offset, in: query, required: true, schema: {type: integer}}
        - $ref: '#/components/parameters/trace_ids'
        - $ref: '#/components/parameters/details'
        - $ref: '#/components/parameters/key_slice'
      responses:
        '200':
          description: OK
          content:
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout:
    get:
      tags: [Layout]
      description: 'The services, their shards, and the log group of each.'
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/groups:
    post:
      tags: [Layout]
      description: Adds a log group.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/GroupRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/moves:
    post:
      tags: [Layout]
      description: Moves a shard's stream to another log group.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/MoveRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/shards:
    post:
      tags: [Layout]
      description: Adds a shard.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/ShardRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/services:
    post:
      tags: [Layout]
      description: Adds a service.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/ServiceRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/retirements:
    post:
      tags: [Layout]
      description: 'Retires a service, or reverses that.'
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/RetirementRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/layout/cancel:
    post:
      tags: [Layout]
      description: Cancels the change in progress.
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Layout'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/placement:
    get:
      tags: [Layout]
      description: Which process hosts each shard. See placement.md.
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Placement'}}
        default: {$ref: '#/components/responses/Error'}

  /v1/placement/processes/{name}:
    get:
      tags: [Layout]
      description: "A process's state, also if its removal is no longer in `removed_processes`. 404 if no process has had the name."
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/StateRequest'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [Layout]
      description: "Drains, activates or removes a process. 409 for a service's last active process, for a removed one, and for removing one that owns a shard or is in the cluster file."
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/StateRequest'}}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Placement'}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    action: {name: action, in: query, schema: {type: string}}
    actor: {name: actor, in: query, schema: {type: string}}
    compression: {name: compression, in: query, schema: {enum: [zstd]}, description: For unfiltered JSON Lines.}
    cursor: {name: cursor, in: query, schema: {type: string}, description: 'The `next_cursor` of the previous page.'}
    details: {name: details, in: query, schema: {type: boolean}}
    field: {name: field, in: query, schema: {type: string}}
    format: {name: format, in: query, schema: {enum: [jsonl, csv]}, description: The form of a stream.}
    from: {name: from, in: query, schema: {type: string}}
    group: {name: group, in: query, schema: {type: integer}, description: 'One log group, for exporting in parallel. If a row of the list needs several groups, group 0 has all rows.'}
    handler: {name: handler, in: query, schema: {type: string}, description: '`NAME` or `SERVICE/NAME`.'}
    key: {name: key, in: query, schema: {type: string}}
    key_slice: {name: key_slice, in: query, schema: {type: string}, description: '`I/N` keeps one of N disjoint sets of keys, from 0.'}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}, description: Asks for one page in place of a stream.}
    marked: {name: marked, in: query, schema: {type: boolean}}
    open: {name: open, in: query, schema: {type: boolean}}
    principal: {name: principal, in: query, schema: {type: string}}
    reason: {name: reason, in: query, schema: {type: string}}
    refresh: {name: refresh, in: query, schema: {type: boolean}}
    request_id: {name: request_id, in: query, schema: {type: string}}
    service: {name: service, in: query, schema: {type: string}}
    shard_ids: {name: shard_ids, in: query, schema: {type: string}, description: Separated by commas.}
    status: {name: status, in: query, schema: {type: string}}
    target: {name: target, in: query, schema: {type: string}}
    to: {name: to, in: query, schema: {type: string}}
    trace_id: {name: trace_id, in: query, schema: {type: string}}
    trace_ids: {name: trace_ids, in: query, schema: {type: boolean}}
    type: {name: type, in: query, schema: {type: string}}
    writes: {name: writes, in: query, schema: {type: boolean}}

  responses:
    Error:
      description: An error
      content:
        application/json: {schema: {$ref: '#/components/schemas/Error'}}
    NotReady:
      description: Not ready
      content:
        application/json: {schema: {$ref: '#/components/schemas/NotReady'}}

  schemas:
    Value:
      description: 'Null (absent), an integer of 64 bits, a string, or `{"base64": "..."}` for bytes that are not UTF-8.'
      type: ['null', integer, string, object]

    Error:
      type: object
      required: [error, message]
      properties:
        error: {type: string, description: 'A code, such as `invalid_request`. admin-api.md lists them.'}
        message: {type: string}

    NotReady:
      description: The report is still being computed. Poll.
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}

    Gaps:
      description: Whether a list or a section may lack rows.
      type: object
      properties:
        incomplete: {type: boolean}
        incomplete_reasons: {type: array, items: {type: string}}

    Page:
      description: One page of a list. It may be short or empty before the end.
      $ref: '#/components/schemas/Gaps'
      required: [next_cursor, total]
      properties:
        next_cursor: {type: [string, 'null'], description: Only null ends the list.}
        total: {type: [integer, 'null'], description: It ignores the filters.}
        as_of: {type: string, format: date-time, description: When the report was computed.}
        default_max_tainted_requests: {type: integer}

    KeyValues:
      type: object
      required: [key, fields]
      properties:
        key: {type: string}
        fields: {type: object, additionalProperties: {type: ['null', integer, string, object]}, description: Each is a Value.}

    Cause:
      description: 'The effect that the request has named in `Untaint-Cause`, and its emitter. Only the first step of a consequence has it.'
      type: object
      required: [request_id, effect_id]
      properties:
        request_id: {type: string}
        effect_id: {type: string}

    Request:
      description: 'A request, described by its root call. `service`, `key` and `handler` are null if that record is lost or has expired.'
      type: object
      required: [request_id, parent_request_id, principal, trace_id, time, service, key, handler]
      properties:
        request_id: {type: string}
        parent_request_id: {type: [string, 'null']}
        cause: {$ref: '#/components/schemas/Cause'}
        principal: {type: [string, 'null']}
        trace_id: {type: [string, 'null']}
        time: {type: [string, 'null'], format: date-time, description: Null for a child request that only a replay has sent.}
        service: {type: [string, 'null']}
        key: {type: [string, 'null']}
        handler: {type: [string, 'null']}
        undone_by_repair: {type: [string, 'null']}
        list_incomplete: {type: boolean, description: In every row of a stream that is incomplete.}

    RequestDetails:
      $ref: '#/components/schemas/Request'
      required: [input, outcome, steps, truncated]
      properties:
        input: {description: 'For a child request, the last one that it was sent with.'}
        original_input: {description: Present if a replay has changed the input.}
        outcome: {type: [string, 'null'], description: Null if none is recorded.}
        steps: {type: array, items: {$ref: '#/components/schemas/Step'}, description: 'At most 1,000, in call-path order.'}
        truncated: {type: boolean}

    Op:
      description: "An operation of a step. `GET /v1/history` omits `before`, and without `details` also a send's receiver and an emit's payload."
      type: object
      required: [op]
      properties:
        op: {enum: [get, get_all, at_least, set, add, delete, apply, send, emit]}
        field: {type: string}
        version: {type: integer, description: 'The position of the write that a `get` saw.'}
        value: {$ref: '#/components/schemas/Value'}
        before: {$ref: '#/components/schemas/Value'}
        delta: {type: integer}
        operation: {type: string}
        argument: {$ref: '#/components/schemas/Value'}
        result: {}
        request_id: {type: string, description: 'The child of a `send`.'}
        effect_id: {type: string}
        service: {type: string}
        key: {type: string}
        handler: {type: string}
        input: {}
        type: {type: string}
        payload: {}
        delay_ms: {type: integer}
        implicit: {type: boolean, description: An implicit read of a failed step. See storage.md.}
        derived: {type: boolean, description: "A failed step's read of the result of its own `updates`."}
        updates: {type: array, items: {$ref: '#/components/schemas/Update'}, description: 'The discarded operations and adds, in order.'}

    Update:
      type: object
      required: [operation, argument, checks]
      properties:
        operation: {type: [string, 'null'], description: Null for an add.}
        argument: {$ref: '#/components/schemas/Value', description: 'For an add, its delta.'}
        checks: {type: array, description: 'Each `at_least` on the result, as `{"value", "result"}`.'}
        read_value: {$ref: '#/components/schemas/Value', description: 'The result, if a `get` has read it.'}

    Step:
      type: object
      required: [type, request_id, parent_request_id, call_path, trace_id, principal, service, shard, key, handler, position, time, ops]
      properties:
        type: {enum: [step]}
        request_id: {type: string}
        parent_request_id: {type: [string, 'null']}
        cause: {$ref: '#/components/schemas/Cause'}
        call_path: {type: string, description: '`""` for the root call, and `"0.2"` for the third call made by the root''s first one. `"-2"` has released deferred emits, except in `GET /v1/history`, where they are in their handler''s step.'}
        trace_id: {type: [string, 'null']}
        principal: {type: [string, 'null']}
        service: {type: string}
        shard: {type: integer}
        key: {type: string}
        handler: {type: [string, 'null']}
        position: {type: integer}
        time: {type: string, format: date-time}
        request_time: {type: [string, 'null'], format: date-time, description: Not in the export. Selectors and containments compare this time.}
        undone_by_repair: {type: [string, 'null']}
        ops: {type: array, items: {$ref: '#/components/schemas/Op'}}
        omitted_ops: {type: integer}
        implicit_ops: {type: array, items: {$ref: '#/components/schemas/Op'}, description: 'In `GET /v1/history`. Apply them before `ops`.'}
        replay: {$ref: '#/components/schemas/ReplayedStep', description: What a committed replay has made of the step.}
        timestamp: {description: 'With `details`: the hybrid logical clock.'}
        epoch: {type: integer, description: 'With `details`.'}
        step_index: {type: integer, description: 'With `details`: the index within its call.'}
        waits: {description: 'With `details`: what the call has waited for since its last line, each `{"kind", "replies": [{"outcome", "output"}]}`. Null if that was not recorded.'}
        input: {description: 'With `details`, in the first step of a call.'}
        outcome: {type: string, description: 'With `details`, in the last step of a call.'}
        output: {description: 'With `details`, in the last step of a call.'}
        random_seed: {description: 'With `details`, in the step that first uses `random()`.'}

    ReplayedStep:
      type: object
      required: [repair_id, ops, new_calls]
      properties:
        repair_id: {type: string}
        ops: {type: array, items: {$ref: '#/components/schemas/Op'}}
        new_calls: {type: array, description: 'Each `{"service", "key", "handler"}`.'}

    FieldChange:
      type: object
      required: [field, before, after]
      properties:
        field: {type: string}
        before: {$ref: '#/components/schemas/Value'}
        after: {$ref: '#/components/schemas/Value', description: '`{"unresolved": true}` if it needs an operation that cannot be evaluated.'}

    Change:
      $ref: '#/components/schemas/FieldChange'
      required: [service, key]
      properties:
        service: {type: string}
        key: {type: string}
        list_incomplete: {type: boolean}

    Compensation:
      type: object
      required: [type, service, shard, key, position, epoch, repair_id, time, changes]
      properties:
        type: {enum: [compensation]}
        service: {type: string}
        shard: {type: integer}
        key: {type: string}
        position: {type: integer}
        epoch: {type: integer}
        repair_id: {type: [string, 'null']}
        time: {type: [string, 'null'], format: date-time, description: That of the repair's cutover.}
        changes: {type: array, items: {$ref: '#/components/schemas/FieldChange'}}
        omitted_changes: {type: integer}
        added_calls: {type: array, description: 'The writers that only this replay has run, each `{"request_id", "principal", "handler"}`. At most 100.'}
        omitted_added_calls: {type: integer}

    Activation:
      type: object
      required: [type, repair_id, service, shard, position, epoch]
      properties:
        type: {enum: [activation]}
        repair_id: {type: string}
        service: {type: string}
        shard: {type: integer}
        position: {type: integer}
        epoch: {type: integer}
        cutover_timestamp: {description: 'With `details`. Null once the repair has expired.'}

    EffectAttempt:
      description: 'With `details`: the execution of an effect has started.'
      type: object
      required: [type, service, shard, position, effect_id]
      properties:
        type: {enum: [effect_attempt]}
        service: {type: string}
        shard: {type: integer}
        position: {type: integer}
        effect_id: {type: string}

    IdLists:
      type: object
      properties:
        request_ids: {type: array, items: {type: string}}
        trace_ids: {type: array, items: {type: string}}

    Exclusion:
      $ref: '#/components/schemas/IdLists'
      properties:
        handlers: {type: array, items: {type: string}, description: 'Each `NAME` or `SERVICE/NAME`.'}

    Selector:
      description: 'admin-api.md has the rules.'
      $ref: '#/components/schemas/IdLists'
      properties:
        principal: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        service: {type: string}
        handler: {type: string}
        include: {$ref: '#/components/schemas/IdLists'}
        exclude: {$ref: '#/components/schemas/Exclusion'}

    SelectionRequest:
      type: object
      required: [selector]
      properties:
        selector: {$ref: '#/components/schemas/Selector'}

    Selection:
      type: object
      required: [matched_requests, undone_requests, excluded_requests, unknown_request_ids, unknown_trace_ids, warnings, starts_at_retention]
      properties:
        matched_requests: {type: integer, description: It omits those that are already undone.}
        undone_requests: {type: integer}
        excluded_requests: {type: integer}
        unknown_request_ids: {type: array, items: {type: string}}
        unknown_trace_ids: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: The parts of the selector that have no effect or an unexpected one.}
        starts_at_retention: {type: boolean, description: The selector also applies to the work of expired requests.}

    TimeRange:
      type: object
      required: [from, to]
      properties:
        from: {type: [string, 'null'], format: date-time}
        to: {type: [string, 'null'], format: date-time}

    RestoreRequest:
      type: object
      properties:
        apply: {type: boolean, description: 'Without it, or if a confirmation is needed, the repair stops at `planned`.'}
        idempotency_key: {type: string}
        pins: {type: array, items: {type: string}, description: 'Each `SERVICE/FIELD`.'}

    RepairRequest:
      $ref: '#/components/schemas/RestoreRequest'
      required: [selector]
      properties:
        selector: {$ref: '#/components/schemas/Selector'}
        mode: {enum: [remove, replay], description: 'The default is `remove`.'}

    RepairId:
      type: object
      required: [id]
      properties:
        id: {type: string}

    ApplyRequest:
      description: 'admin-api.md explains the bound and the confirmations. An empty body sets no bound.'
      type: object
      properties:
        reviewed_requests: {type: integer, description: 'The removed requests that the administrator saw. The default is `planned_requests`.'}
        reviewed_reruns: {type: integer, description: 'The default is `planned_reruns`.'}
        margin_percent: {type: number, description: The growth that is accepted.}
        max_tainted_requests: {type: integer, description: 'The bound itself, instead of the members above.'}
        max_rerun_requests: {type: integer}
        unbounded: {type: boolean}
        keep_pinned_writes: {type: boolean}
        allow_compensations: {type: boolean}
        allow_moved_requests: {type: boolean}
        allow_marked_children: {type: boolean}
        allow_history_gaps: {type: boolean}
        allow_legacy_operations: {type: boolean}
        allow_other_code: {type: boolean}
        release_held: {type: boolean, description: 'Releases all effects and child requests that the repair holds, at its cutover.'}

    CancelRequest:
      type: object
      properties:
        only_if_planned: {type: boolean}

    Confirmation:
      type: object
      required: [name, count, description]
      properties:
        name: {type: string, description: The member of the apply that gives it.}
        count: {type: integer}
        description: {type: string}

    Finding:
      type: object
      required: [kind, subject, count]
      properties:
        kind: {type: string, description: 'Such as `held_children`, whose subject is `SERVICE/HANDLER`.'}
        subject: {type: [string, 'null']}
        count: {type: integer}

    ReplayCounts:
      type: object
      required: [rerun_requests, changed_responses, stopped_requests, restored_requests, unsent_children, new_children]
      properties:
        rerun_requests: {type: integer}
        changed_responses: {type: integer}
        stopped_requests: {type: integer}
        restored_requests: {type: integer}
        unsent_children: {type: integer}
        new_children: {type: integer}

    Progress:
      description: Of the current state.
      type: object
      required: [fraction, remaining_seconds]
      properties:
        fraction: {type: [number, 'null']}
        remaining_seconds: {type: [number, 'null']}

    SelectorSummary:
      type: object
      required: [principal, from, to, request_id_count, trace_id_count, included_id_count, criteria]
      properties:
        principal: {type: [string, 'null']}
        from: {type: [string, 'null'], format: date-time}
        to: {type: string, format: date-time}
        request_id_count: {type: [integer, 'null']}
        trace_id_count: {type: [integer, 'null']}
        included_id_count: {type: [integer, 'null']}
        criteria: {type: [string, 'null'], description: 'The `service`, `handler` and `exclude` that were resolved.'}

    Repair:
      description: 'Without a quorum of the metadata group, only the required members are present.'
      type: object
      required: [id, state, blocked_on, epoch, marked_requests, tainted_requests, changed_fields]
      properties:
        id: {type: string}
        state: {enum: [tracing, planned, staging, fencing, applying, blocked, done, cancelled]}
        blocked_on: {type: array, items: {type: string}, description: 'Also of a `done` repair that a log group applies again after an accepted loss, and of a `planned` one, while processes differ in its code or a preview would wait.'}
        epoch: {type: [integer, 'null']}
        marked_requests: {type: [integer, 'null']}
        tainted_requests: {type: [integer, 'null'], description: 'The requests that it removes, which grow with live traffic. In a replay: the marked and the stopped ones, and the children that are no longer sent.'}
        changed_fields: {type: [integer, 'null']}
        mode: {enum: [remove, replay, resubmit, revert, reapply]}
        target_repair_id: {type: [string, 'null'], description: 'A resubmit and a revert have it in place of a `selector`.'}
        selector: {anyOf: [{$ref: '#/components/schemas/SelectorSummary'}, {type: 'null'}]}
        pins: {type: array, items: {type: string}, description: Those that this repair adds.}
        planned_requests: {type: [integer, 'null'], description: The size of the first plan.}
        planned_reruns: {type: [integer, 'null']}
        max_tainted_requests: {type: [integer, 'null']}
        max_rerun_requests: {type: [integer, 'null']}
        replay: {anyOf: [{$ref: '#/components/schemas/ReplayCounts'}, {type: 'null'}], description: Null for a removal.}
        uses_replay_engine: {type: boolean, description: Also true for a removal that reaches into a replayed history.}
        starts_at_retention: {type: boolean}
        swept_fields: {type: [integer, 'null']}
        sweeping: {type: boolean, description: "From `done` on. Present while shards still write the repaired values."}
        moved_requests: {type: integer}
        marked_pinned_writes: {type: integer}
        findings: {type: array, items: {$ref: '#/components/schemas/Finding'}}
        required_confirmations: {type: array, items: {$ref: '#/components/schemas/Confirmation'}, description: "Only the summary has `allow_compensations`, which needs the plan's effects."}
        progress: {$ref: '#/components/schemas/Progress'}
        replayed_until: {type: [string, 'null'], format: date-time, description: 'While the replay engine works: the time of its oldest unfinished step.'}
        awaited_chain:
          description: A field that requests read and then write, while the replay spends most of its round trips on it.
          type: [object, 'null']
          required: [service, key, field]
          properties:
            service: {type: string}
            key: {type: string}
            field: {type: string}
        warnings: {type: array, items: {type: string}}
        created_at: {type: string, format: date-time}
        plan_seconds: {type: [number, 'null']}
        expires_at: {type: string, format: date-time, description: Of a plan.}
        reason: {type: [string, 'null'], description: 'Why it was cancelled, or why an apply stopped.'}
        done_at: {type: string, format: date-time}
        longest_hold_millis: {type: integer}

    ExpiredWork:
      type: object
      required: [kind, decision, request_id, effect_id, principal, service, key, name, due_at, shard]
      properties:
        kind: {enum: [child, effect]}
        decision: {enum: [stop, undecided, shard_unavailable]}
        request_id: {type: [string, 'null']}
        effect_id: {type: [string, 'null']}
        principal: {type: [string, 'null']}
        service: {type: [string, 'null']}
        key: {type: [string, 'null']}
        name: {type: [string, 'null'], description: The handler or the effect type.}
        due_at: {type: [string, 'null'], format: date-time}
        shard: {type: string}

    Member:
      $ref: '#/components/schemas/Request'
      required: [marked, cause_request_id]
      properties:
        marked: {type: boolean}
        cause_request_id: {type: [string, 'null']}

    UndoneRequest:
      $ref: '#/components/schemas/Member'
      required: [input]
      properties:
        input: {}

    Effect:
      type: object
      required: [effect_id, request_id, service, type, payload, status]
      properties:
        effect_id: {type: [string, 'null'], description: 'Null for a `held` effect of a plan.'}
        request_id: {type: [string, 'null'], description: 'Null for a consequence that was refused.'}
        service: {type: string}
        key: {type: [string, 'null']}
        type: {type: string}
        payload: {}
        status: {type: string, description: 'effects.md lists them.'}
        new_payload: {description: 'Of a `changed` effect.'}
        outcome: {enum: [unknown, executed, not_executed], description: 'Only if the effect was listed without a recorded success. Only a worklist has the later values.'}
        withheld: {type: boolean, description: 'A member has put this emit on a worklist, so a person may have executed or reversed it.'}
        reconciled: {type: boolean, description: 'Only if its type has a reconciler: whether that books, or has booked, the difference.'}
        error: {type: string, description: 'Of a `reconciliation_failed` row.'}
        cause_effect_id: {type: string, description: 'Of a `missing_consequence` or `uncertain_consequence` row.'}
        may_have_other_id: {type: boolean, description: 'The outcome is unknown: before a restore or an accepted loss, a cluster may have executed it under another id.'}
        list_incomplete: {type: boolean}

    Violation:
      description: A changed key that breaks a rule of its service.
      type: object
      required: [service, key, rule]
      properties:
        service: {type: string}
        key: {type: [string, 'null'], description: 'Null for a shard that did not respond, and for reconcilers or their child requests that have yet to run.'}
        rule: {type: string}
        list_incomplete: {type: boolean}

    ExposedQuery:
      description: A query that was served a corrupted value.
      type: object
      required: [request_id, principal, time]
      properties:
        request_id: {type: string}
        principal: {type: [string, 'null']}
        time: {type: string, format: date-time}
        list_incomplete: {type: boolean}

    ReplayedRequest:
      $ref: '#/components/schemas/Request'
      required: [restored, response_changed, newly_failed, outcome_before, output_before, outcome_after, output_after]
      properties:
        restored: {type: boolean}
        response_changed: {type: boolean}
        newly_failed: {type: boolean, description: 'It had succeeded, and fails in the replay.'}
        outcome_before: {type: [string, 'null']}
        output_before: {}
        outcome_after: {type: [string, 'null']}
        output_after: {}

    StoppedRequest:
      $ref: '#/components/schemas/Request'
      required: [reason, pass, unreproduced]
      properties:
        reason: {type: string, description: 'replay.md lists them.'}
        pass: {type: [integer, 'null']}
        unreproduced: {description: 'Null or `{"service", "handler", "version"}`.'}

    MovedRequest:
      $ref: '#/components/schemas/Request'
      required: [target_service, target_handler, key_before, key_after]
      properties:
        target_service: {type: string}
        target_handler: {type: string}
        key_before: {type: string}
        key_after: {type: string}

    NewChild:
      $ref: '#/components/schemas/Request'
      required: [input, due_at, status]
      properties:
        input: {}
        due_at: {type: [string, 'null'], format: date-time}
        status: {enum: [ran, failed, held]}
        outcome_after: {type: [string, 'null']}
        output_after: {description: The message of a failure.}

    ExternalCall:
      type: object
      properties:
        request_id: {type: string}
        principal: {type: string}
        time: {type: string, format: date-time}
        service: {type: string}
        key: {type: string}
        handler: {type: string}
        external_service: {type: string}
        request: {}
        outcome: {enum: [ok, unavailable, handler_failed, outcome_unknown]}
        response: {description: Null unless the outcome is `ok`.}

    MarkedChild:
      $ref: '#/components/schemas/Request'
      required: [input, root_request_id]
      properties:
        input: {}
        root_request_id: {type: [string, 'null'], description: "The client's request from which it descends. Null if only an expired ancestor could tell."}

    Orphan:
      $ref: '#/components/schemas/Request'
      required: [input, parent_undone]
      properties:
        input: {}
        parent_undone: {type: boolean, description: This repair or an earlier one undoes the sender.}

    PinnedWrite:
      description: A removed request's write that a pin keeps.
      $ref: '#/components/schemas/Change'
      required: [request_id, principal, marked]
      properties:
        request_id: {type: string}
        principal: {type: [string, 'null']}
        marked: {type: boolean}

    LostReply:
      description: "A kept request's call that got no reply from a service with a corrected key."
      type: object
      required: [request_id, principal, time, service, key, handler, key_corrected]
      properties:
        request_id: {type: string}
        principal: {type: [string, 'null']}
        time: {type: string, format: date-time}
        service: {type: string}
        key: {type: string}
        handler: {type: string}
        key_corrected: {type: boolean, description: "False if only other keys of the service are corrected, which the callee may have called."}

    TimedOutCommand:
      type: object
      required: [request_id, service]
      properties:
        request_id: {type: string}
        service: {type: string}

    RequestSection:
      $ref: '#/components/schemas/Gaps'
      required: [total, marked, default_max_tainted_requests, handlers, timeline, flows]
      properties:
        total: {type: integer}
        marked: {type: integer}
        default_max_tainted_requests: {type: integer}
        handlers: {type: array, description: 'Each `{"service", "handler", "requests", "marked_requests", "writes"}`. `requests` counts root calls, and `writes` those in any call.'}
        timeline: {description: '`{"start", "bucket_seconds", "services": [{"service", "requests", "writes"}]}`, with at most 121 buckets by the request''s time.'}
        flows: {type: array, description: 'Each `{"from", "from_handler", "to", "to_handler", "requests"}`: the requests of one root handler whose cause is a request of another.'}

    ChangeSection:
      $ref: '#/components/schemas/Gaps'
      required: [total, violations, services, effects, held_effects, top_fields]
      properties:
        total: {type: integer}
        violations: {type: integer}
        services: {type: array, description: 'Each `{"service", "fields", "added_fields"}`. Added fields were absent before the repair, so they include any that were deleted on purpose.'}
        effects: {type: array, description: 'Each `{"service", "type", "status", "count"}`.'}
        held_effects: {type: array, description: 'Each `{"service", "type", "held", "attempted"}`.'}
        top_fields: {type: array, description: 'The 20 fields that tainted the most requests, each `{"service", "key", "field", "tainted_requests"}`.'}

    HonestSection:
      $ref: '#/components/schemas/Gaps'
      required: [kept, corrected, changed_responses, failed, lost, replayable, default_max_rerun_requests, handlers, stop_reasons, moved, proposed_pin, new_children, pinned_writes]
      properties:
        kept: {type: integer, description: The requests that a replay runs again or restores.}
        corrected: {type: integer, description: 'The kept ones whose writes, sends, emits or response change.'}
        changed_responses: {type: integer}
        failed: {type: integer, description: 'The kept ones that had succeeded, and now fail.'}
        lost: {type: integer, description: "A replay's stopped requests, or all of a removal's that are not marked."}
        replayable: {type: [integer, 'null'], description: 'For a removal, at most how many of the lost a replay would keep. Null if their service did not respond.'}
        default_max_rerun_requests: {type: [integer, 'null']}
        handlers: {type: array, description: The counts by root handler.}
        stop_reasons: {type: array, description: 'Each `{"service", "handler", "reason", "version", "from", "to", "requests"}`. It names the call that no deployed code reproduces, else the root handler. A UTC day without such a stop ends a row.'}
        moved: {type: integer}
        proposed_pin: {description: 'Null or `{"service", "field", "requests"}`: the field that most moved requests set, and now get with another value.'}
        new_children: {type: array, description: 'Each `{"service", "handler", "status", "requests"}`.'}
        pinned_writes: {type: array, description: 'Each `{"service", "field", "marked", "writes"}`.'}

    CountSection:
      $ref: '#/components/schemas/Gaps'
      required: [total]
      properties:
        total: {type: integer}

    Summary:
      description: 'A section is null until it is computed, so poll until `ready`.'
      type: object
      required: [ready, error, as_of, committed, requests, changes, honest_requests, lost_replies, exposed]
      properties:
        ready: {type: boolean}
        error: {type: [string, 'null'], description: Why the last attempt failed. The next call tries again.}
        as_of: {type: [string, 'null'], format: date-time}
        committed: {type: boolean}
        requests: {anyOf: [{$ref: '#/components/schemas/RequestSection'}, {type: 'null'}]}
        changes: {anyOf: [{$ref: '#/components/schemas/ChangeSection'}, {type: 'null'}]}
        honest_requests: {anyOf: [{$ref: '#/components/schemas/HonestSection'}, {type: 'null'}]}
        lost_replies: {anyOf: [{$ref: '#/components/schemas/CountSection'}, {type: 'null'}]}
        exposed: {anyOf: [{$ref: '#/components/schemas/CountSection'}, {type: 'null'}], description: 'It reads all query records since the attack, so it comes last.'}
        required_confirmations: {type: array, items: {$ref: '#/components/schemas/Confirmation'}}

    Observation:
      type: object
      required: [service, key, field]
      properties:
        service: {type: string}
        key: {type: string}
        field: {type: string}
        read: {anyOf: [{$ref: '#/components/schemas/Op'}, {type: 'null'}]}
        write: {anyOf: [{$ref: '#/components/schemas/Op'}, {type: 'null'}]}
        recorded: {$ref: '#/components/schemas/Value', description: 'With the replay engine, in place of `read` and `write`.'}
        corrected: {$ref: '#/components/schemas/Value'}

    Link:
      type: object
      required: [request, reason, cause_request_id, via]
      properties:
        request: {$ref: '#/components/schemas/Request'}
        reason: {type: string, description: 'Such as `marked`, `read`, `sent` or `caused`.'}
        cause_request_id: {type: [string, 'null']}
        via: {anyOf: [{$ref: '#/components/schemas/Observation'}, {type: 'null'}], description: "One that differs without the closure, or else the only one that can have. Null if two fields remain possible, as when the members' writes cancel out or each field has over 200,000 writes since the attack."}
        result: {enum: [removed, replayed, restored], description: With the replay engine.}
        stop: {description: 'With the replay engine: null or `{"reason", "pass"}`.'}

    Explanation:
      type: object
      required: [chain, next_request_id]
      properties:
        chain: {type: array, items: {$ref: '#/components/schemas/Link'}, description: 'It runs back to a marked or a restored request. For a request that stays removed, it continues in the repair that has removed it.'}
        next_request_id: {type: [string, 'null'], description: 'Where the chain continues: after 100 links, or 1 s with the replay engine.'}

    SignOff:
      type: object
      required: [actor, time, note]
      properties:
        actor: {type: string}
        time: {type: string, format: date-time}
        note: {type: string}

    WorklistRow:
      $ref: '#/components/schemas/Effect'
      required: [open, repeated, ambiguous, digest, sign_off]
      properties:
        open: {type: boolean}
        repeated: {type: boolean}
        ambiguous: {type: boolean}
        digest: {type: integer, description: '0 for a row that never changed.'}
        sign_off: {anyOf: [{$ref: '#/components/schemas/SignOff'}, {type: 'null'}], description: The first one.}
        later_sign_offs: {type: array, items: {$ref: '#/components/schemas/SignOff'}}
        later_status: {type: string}
        undone_by_repair: {type: [string, 'null']}
        due: {type: string, format: date-time, description: Of a held child.}
        sender: {description: Of a held child.}

    Category:
      type: object
      required: [service, type, status, total, open, can_grow, digest]
      properties:
        service: {type: string}
        type: {type: string}
        status: {type: string}
        total: {type: integer}
        open: {type: integer}
        can_grow: {type: boolean}
        digest: {type: integer}

    WorklistSummary:
      $ref: '#/components/schemas/Gaps'
      required: [total, open, categories]
      properties:
        total: {type: integer}
        open: {type: integer}
        categories: {type: array, items: {$ref: '#/components/schemas/Category'}}
        signed: {type: integer, description: 'After a sign-off: the rows that got the note.'}

    RowChoice:
      description: 'Either `effect_ids`, or any of the filters, or `all`.'
      type: object
      required: [note]
      properties:
        note: {type: string}
        effect_ids: {type: array, items: {type: string}, description: 'At most 10,000.'}
        service: {type: string}
        type: {type: string}
        handler: {type: string}
        status: {type: string}
        all: {type: boolean}
        reviewed_digest: {type: integer, description: 'The sum of the `digest`s of the rows or the categories.'}
        reviewed_total: {type: integer}
        reviewed_open: {type: integer}
        executed: {type: boolean, description: 'For a sign-off: whether the effects with `outcome: unknown` were executed. Required if it covers any. A release after an accepted loss may need false.'}

    Released:
      type: object
      required: [released]
      properties:
        released: {type: integer}
        skipped: {type: integer, description: 'Rows with `may_have_other_id`, which only `effect_ids` releases.'}

    LiftRequest:
      type: object
      required: [principal]
      properties:
        principal: {type: string}
        max_held: {type: integer}
        allow_forged_bookings: {type: boolean}

    ContainmentRequest:
      $ref: '#/components/schemas/LiftRequest'
      properties:
        from: {type: string, format: date-time, description: Earlier requests taint nothing.}
        allow_unknown: {type: boolean}
        allow_narrowing: {type: boolean}

    Containment:
      type: object
      required: [principal, from, created_at, tainted_requests, problem]
      properties:
        principal: {type: string}
        from: {type: [string, 'null'], format: date-time}
        created_at: {type: string, format: date-time, description: 'When it was contained from its present `from`.'}
        tainted_requests: {type: [integer, 'null'], description: Null while the closure is not traced.}
        problem: {type: [string, 'null'], description: Why it cannot be traced at present. The trace is retried within 16 s.}

    Containments:
      type: object
      required: [in_force, waiting_for, held_effects, held_children, uncounted, all_effects_held, warnings, containments]
      properties:
        in_force: {type: boolean, description: Every shard that can serve follows the last change. Poll until it is true.}
        waiting_for: {type: array, items: {type: string}}
        held_effects: {type: integer, description: 'Those that are due, of all containments, with the deferred emits.'}
        held_children: {type: integer}
        uncounted: {type: array, items: {type: string}, description: The shards and groups that the two counts lack.}
        all_effects_held: {type: boolean, description: 'Clean effects wait too, for a trace or for an unfinished request, which `warnings` names.'}
        warnings: {type: array, items: {type: string}}
        containments: {type: array, items: {$ref: '#/components/schemas/Containment'}}

    Child:
      type: object
      required: [request_id, state, reason, service, key, handler, principal, parent_request_id, due_at, sender]
      properties:
        request_id: {type: [string, 'null']}
        state: {enum: [interrupted, blocked, contained, running, unknown]}
        reason: {type: [string, 'null']}
        service: {type: [string, 'null']}
        key: {type: [string, 'null']}
        handler: {type: [string, 'null']}
        principal: {type: [string, 'null']}
        parent_request_id: {type: [string, 'null']}
        due_at: {type: [string, 'null'], format: date-time}
        sender: {type: string}

    DuplicateEffect:
      type: object
      required: [effect_id, type, service, key, request_id, principal, due_at, payload]
      properties:
        effect_id: {type: string}
        type: {type: string}
        service: {type: string}
        key: {type: string}
        request_id: {type: string}
        principal: {type: string}
        due_at: {type: string}
        payload: {}

    DismissRequest:
      type: object
      required: [request_ids]
      properties:
        request_ids: {type: array, items: {type: string}, description: 'At most 10,000.'}

    Dismissed:
      type: object
      required: [dismissed]
      properties:
        dismissed: {type: integer, description: Those that were listed as interrupted.}

    Identity:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        role: {enum: [viewer, operator]}

    Token:
      $ref: '#/components/schemas/Identity'
      required: [created_at, created_by]
      properties:
        created_at: {type: string, format: date-time}
        created_by: {type: string}

    NewToken:
      $ref: '#/components/schemas/Identity'
      required: [token]
      properties:
        token: {type: string, description: 'Shown once: the cluster stores its SHA-256.'}

    AuditSequence:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer, description: 'That of the newest entry, or 0.'}

    AuditEntry:
      type: object
      required: [sequence, time, actor, action, target, details, outcome]
      properties:
        sequence: {type: integer}
        time: {type: string, format: date-time}
        actor: {type: string}
        action: {type: string, description: 'Such as `repair.apply`, `token.create` or `export`.'}
        target: {type: string, description: 'Such as `repair 1` or `token alice`.'}
        details: {type: string}
        outcome: {type: string, description: '`accepted`, `forbidden`, or why the action was refused.'}

    Status:
      type: object
      required: [coordinator, log_leaders, pending_sends, pending_effects, history_bytes, down_shards, backup_lag_seconds, effects_held]
      properties:
        coordinator: {type: string}
        backup_lag_seconds: {type: [number, 'null'], description: The age of the newest backup. Null before the first.}
        effects_held: {type: boolean, description: 'All effects wait: for the release of a restored cluster, or for a `reapply`.'}
        log_leaders: {type: array, items: {type: string}}
        pending_sends: {type: integer}
        pending_effects: {type: integer}
        history_bytes: {type: integer}
        down_shards: {type: array, items: {type: string}}

    ClusterHealth:
      type: object
      required: [unavailable_logs, failures, zones]
      properties:
        unavailable_logs: {type: array, items: {type: string}, description: An error for each log whose leader did not respond.}
        failures:
          type: array
          items:
            type: object
            required: [kind, node, peer, delay_millis]
            properties:
              kind: {enum: [broken_link, lagging_log, starved_cpu, not_ready, down]}
              node: {type: string}
              peer: {type: [string, 'null'], description: The other end of a broken link.}
              delay_millis: {type: [integer, 'null']}
        zones:
          description: Empty without host_zones. Processes are counted only while the coordinator responds.
          type: array
          items:
            type: object
            required: [name, log_nodes, ready_log_nodes, processes, live_processes]
            properties:
              name: {type: string}
              log_nodes: {type: integer}
              ready_log_nodes: {type: integer}
              processes: {type: integer}
              live_processes: {type: integer}

    LogNode:
      type: object
      required: [name, ready]
      properties:
        name: {type: string}
        ready: {type: boolean, description: It has told the called node so within 2 s.}

    Throughput:
      description: Over the last few seconds.
      type: object
      required: [time, requests_per_second, calls_per_second, silent_shards, services]
      properties:
        time: {type: string, format: date-time}
        requests_per_second: {type: number}
        calls_per_second: {type: number}
        silent_shards: {type: integer}
        services: {type: array, description: 'Each `{"service", "requests_per_second", "calls_per_second"}`.'}

    Offsets:
      description: The same on all replicas.
      type: object
      required: [from_offset, to_offset]
      properties:
        from_offset: {type: integer}
        to_offset: {type: integer}

    AcceptedLoss:
      type: object
      required: [group, reason]
      properties:
        group: {type: integer}
        reason: {type: string}

    LayoutShard:
      type: object
      required: [node, service, shard, shard_id, log_group, key_share, retired]
      properties:
        node: {type: string}
        service: {type: string}
        shard: {type: integer}
        shard_id: {type: integer}
        log_group: {type: integer}
        key_share: {type: number}
        retired: {type: boolean}

    Layout:
      type: object
      required: [version, log_groups, shards, change]
      properties:
        version: {type: integer}
        log_groups: {type: integer}
        shards: {type: array, items: {$ref: '#/components/schemas/LayoutShard'}}
        change: {description: 'Null or `{"description", "copied_bytes", "handover_attempts", "waiting_for"}`.'}

    GroupRequest:
      type: object
      required: [group]
      properties:
        group: {type: integer}

    MoveRequest:
      $ref: '#/components/schemas/GroupRequest'
      required: [node]
      properties:
        node: {type: string}

    ShardRequest:
      type: object
      required: [node]
      properties:
        node: {type: string, description: 'Its `log_group` gets the stream.'}
        source: {type: string, description: The node whose shard is split.}

    ServiceRequest:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, description: The cluster file's entries for all shards of the service. The coordinator's file need not have them.}
        application_settings: {description: For the processes that join it.}

    RetirementRequest:
      type: object
      required: [service, retired]
      properties:
        service: {type: string}
        retired: {type: boolean}

    Process:
      type: object
      required: [name, service, host, port, http_url, state, health, protocol_version, served_shards, standby_shards]
      properties:
        name: {type: string}
        service: {type: string}
        host: {type: string}
        port: {type: integer}
        http_url: {type: [string, 'null']}
        state: {enum: [active, draining, removed]}
        health: {enum: [up, stopping, down], description: 'It comes from heartbeats, and lags by up to 2.5 s.'}
        protocol_version: {type: integer}
        served_shards: {type: array, items: {type: string}}
        standby_shards: {type: array, items: {type: string}}

    PlacedShard:
      type: object
      required: [name, service, log_group, owner, serving, standby, standby_current, moving_to, calls_per_second]
      properties:
        name: {type: string}
        service: {type: string}
        log_group: {type: integer}
        owner: {type: [string, 'null']}
        serving: {type: boolean}
        standby: {type: [string, 'null']}
        standby_current: {type: boolean}
        moving_to: {type: [string, 'null']}
        calls_per_second: {type: number}

    Move:
      type: object
      required: [time, shard, from, to, cause]
      properties:
        time: {type: string, format: date-time}
        shard: {type: string}
        from: {type: [string, 'null']}
        to: {type: [string, 'null']}
        cause: {enum: [failover, handover]}

    Placement:
      type: object
      required: [protocol_version, move_count, failover_count, awaits_heartbeats, processes, removed_processes, shards, moves]
      properties:
        protocol_version: {type: integer}
        move_count: {type: integer}
        failover_count: {type: integer}
        awaits_heartbeats: {type: boolean, description: For up to 2.5 s after the coordinator has changed. Processes look down meanwhile.}
        processes: {type: array, items: {$ref: '#/components/schemas/Process'}}
        removed_processes: {type: array, items: {type: string}}
        shards: {type: array, items: {$ref: '#/components/schemas/PlacedShard'}}
        moves: {type: array, items: {$ref: '#/components/schemas/Move'}, description: 'The last 200, newest first.'}

    StateRequest:
      type: object
      required: [state]
      properties:
        state: {enum: [active, draining, removed]}

    Health:
      type: object
      required: [status]
      properties:
        status: {enum: [live, ready]}

    Empty:
      type: object
