openapi: 3.1.0
info:
  title: Sodalis gateway
  version: "1"
  description: >-
    Serves only results that the gateway has verified. A token is needed unless
    `allow_unauthenticated_api` is set; the read-only one gets 403 for methods other than GET
    and HEAD. Any request can get 503 with `Retry-After`. Clients must ignore unknown response fields.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: /
security: [{ bearer: [] }, { apiKey: [] }, { basic: [] }, {}]
paths:
  /v1/epochs:
    get:
      operationId: listEpochs
      summary: Retained results in order, one JSON object a line
      description: The connection is closed without the final chunk if a result is unavailable.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/resultLimit"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: Each line is a Result, or a Summary.
          content: { application/x-ndjson: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /v1/epochs/{epoch}:
    get:
      operationId: getEpoch
      summary: One result
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Result"
                  - $ref: "#/components/schemas/Summary"
        default: { $ref: "#/components/responses/error" }
  /v1/epochs/{epoch}/sources:
    get:
      operationId: searchSources
      summary: One page of a result's sources
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/action"
        - $ref: "#/components/parameters/minMembers"
        - $ref: "#/components/parameters/asn"
        - $ref: "#/components/parameters/country"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/excludeAsn"
        - $ref: "#/components/parameters/excludeCountry"
        - $ref: "#/components/parameters/excludeTag"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/pageLimit"
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                allOf: [{ $ref: "#/components/schemas/Summary" }]
                required: [absent_members, activity, source_count, match_count, sources]
                properties:
                  absent_members: { $ref: "#/components/schemas/Strings" }
                  activity: { type: object }
                  source_count: { type: integer }
                  match_count: { type: integer }
                  sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
        default: { $ref: "#/components/responses/error" }
  /v1/epochs/{epoch}/sources.csv:
    get:
      operationId: exportSources
      summary: All matching sources of a published result
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/action"
        - $ref: "#/components/parameters/minMembers"
        - $ref: "#/components/parameters/asn"
        - $ref: "#/components/parameters/country"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/excludeAsn"
        - $ref: "#/components/parameters/excludeCountry"
        - $ref: "#/components/parameters/excludeTag"
      responses:
        "200": { description: One row a source., content: { text/csv: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/error" }
  /v1/events:
    get:
      operationId: listEvents
      summary: Retained events in order, one JSON object a line
      parameters:
        - $ref: "#/components/parameters/afterEvent"
        - $ref: "#/components/parameters/since"
        - { name: until, in: query, description: "Only events before this time, in the forms of `since`.", schema: { type: string } }
        - $ref: "#/components/parameters/eventTypes"
      responses:
        "200":
          description: The events.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/Event" } } }
        "410": { $ref: "#/components/responses/eventsDeleted" }
        default: { $ref: "#/components/responses/error" }
  /v1/events/stream:
    get:
      operationId: streamEvents
      summary: Retained events and then new ones, as server-sent events
      parameters:
        - { name: Last-Event-ID, in: header, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/afterEvent"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/eventTypes"
      responses:
        "200":
          description: Each `data` is an Event.
          content: { text/event-stream: { schema: { type: string } } }
        "410": { $ref: "#/components/responses/eventsDeleted" }
        default: { $ref: "#/components/responses/error" }
  /v1/timeline:
    get:
      operationId: getTimeline
      summary: A summary of the newest events, as the dashboard shows it
      parameters:
        - { name: seconds, in: query, schema: { type: integer, minimum: 1, maximum: 86400, default: 3600 } }
        - name: step_seconds
          in: query
          description: It must divide `seconds` into at most 1,440 intervals.
          schema: { type: integer, minimum: 1, default: 60 }
        - name: max_changes
          in: query
          description: It applies separately to the changes of the blocklist, and to each other type.
          schema: { type: integer, minimum: 0, maximum: 10000, default: 50 }
      responses:
        "200":
          description: The summary.
          content:
            application/json:
              schema:
                type: object
                required: [step_seconds, intervals, floods, changes, omitted_change_count]
                properties:
                  intervals: { type: array, items: { type: object, required: [start, listed_count, removed_count] } }
                  floods:
                    description: The periods with floods of each vector. An ongoing one has no `end`.
                    type: array
                    items: { type: object, required: [is_own, vector, start, end] }
                  changes:
                    description: The changes of the period by second and type, the newest first.
                    type: array
                    items: { type: object, required: [time, type, count, examples] }
        default: { $ref: "#/components/responses/error" }
  /v1/own-sources:
    get:
      operationId: exportOwnSources
      summary: The released hosts in this member's address space, in the order of their addresses
      parameters:
        - $ref: "#/components/parameters/since"
        - { name: format, in: query, schema: { enum: [json, csv, xarf], default: json } }
        - name: contact
          in: query
          description: The email address of the reporter in X-ARF reports.
          schema: { type: string, default: abuse@example.com }
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/minMembers"
        - $ref: "#/components/parameters/offset"
        - { name: limit, in: query, description: By default there is none., schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The hosts. X-ARF has one report of version 4 on each line.
          content:
            application/json:
              schema:
                type: object
                required: [since, searched, missing, match_count, sources]
                properties:
                  sources: { type: array, items: { $ref: "#/components/schemas/Releases" } }
            text/csv: { schema: { type: string } }
            application/x-ndjson: { schema: { type: object } }
        default: { $ref: "#/components/responses/error" }
  /v1/stream:
    get:
      operationId: streamEpochs
      summary: Results as server-sent events
      description: Without `Last-Event-ID` or `after`, the stream starts with the next result.
      parameters:
        - { name: Last-Event-ID, in: header, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/resultLimit"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: An event's `id` is the epoch, and its `data` is a Result or a Summary.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /v1/submissions/{epoch}:
    get:
      operationId: getSubmission
      summary: This member's submission
      parameters:
        - name: unsaved
          in: query
          description: Also returns a record that a failing disk has not stored, instead of 503.
          schema: { type: boolean, default: false }
        - { name: epoch, in: path, required: true, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The submission and its verified receipts.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Submission"
                  - required: [state]
                    properties:
                      state:
                        enum: [pending, secured, acknowledged, refused]
                        description: >-
                          Follows from the receipts alone, and is final once `inclusion` is set. A
                          `pending` submission can be `included`.
        default: { $ref: "#/components/responses/error" }
  /v1/collectors/{name}:
    delete:
      operationId: removeCollector
      summary: Stops expecting a collector that has been shut down for good
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "204": { description: Its absence no longer makes submissions partial. }
        default: { $ref: "#/components/responses/error" }
  /v1/reload:
    post:
      operationId: reloadConfig
      summary: Reads `gateway.toml` again, like SIGHUP
      responses:
        "200":
          description: The file is applied. `/v1/status` has the same object as `reload`.
          content:
            application/json:
              schema:
                type: object
                required: [time, error, restart_keys]
                properties:
                  time: { type: string, format: date-time }
                  error: { type: [string, "null"] }
                  restart_keys: { $ref: "#/components/schemas/Strings" }
        "422": { $ref: "#/components/responses/error" }
        default: { $ref: "#/components/responses/error" }
  /v1/snapshot:
    post:
      operationId: createSnapshot
      summary: A consistent copy of the gateway's database, for `sodalis backup`
      responses:
        "200":
          description: Its format is internal, and may change with each release.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/error" }
  /v1/alarms:
    get:
      operationId: listAlarms
      summary: Entries that contradict this member's receipts, with the signed evidence
      description: The `losses` of each submission are empty, and no entry contains a configuration.
      responses:
        "200":
          description: The alarms.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [violation, submission, entry]
                  properties:
                    violation:
                      enum: [acknowledged_but_excluded, refused_but_included, foreign_submission]
                    submission: { $ref: "#/components/schemas/Submission" }
                    entry: { type: object }
                    recorded_version:
                      type: object
                      description: Names the configuration version that `entry` records, as a result does.
        default: { $ref: "#/components/responses/error" }
  /v1/trends:
    get:
      operationId: getTrend
      summary: Hourly or daily totals of all sources, or of one port, service, vector or AS
      parameters:
        - { name: port, in: query, schema: { type: string }, example: tcp/23 }
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/asn"
        - $ref: "#/components/parameters/periodStart"
        - $ref: "#/components/parameters/periodEnd"
        - { name: step, in: query, description: By default `day` for over two weeks., schema: { enum: [hour, day] } }
      responses:
        "200":
          description: One point for each hour or UTC day.
          content:
            application/json:
              schema:
                type: object
                required: [dimension, key, name, step, since, until, points]
                properties:
                  points:
                    type: array
                    items:
                      allOf: [{ $ref: "#/components/schemas/Totals" }]
                      required: [time, published_epochs]
                      properties:
                        time: { type: string, format: date-time }
                        published_epochs: { type: integer, description: 0 if nothing is known about the period. }
        default: { $ref: "#/components/responses/error" }
  /v1/trends/top:
    get:
      operationId: rankTrends
      summary: The largest ports, services, vectors or ASes of a period
      parameters:
        - { name: by, in: query, required: true, schema: { enum: [port, service, vector, asn] } }
        - $ref: "#/components/parameters/periodStart"
        - $ref: "#/components/parameters/periodEnd"
        - { name: order, in: query, schema: { enum: [total, increase], default: total } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 20 } }
      responses:
        "200":
          description: The rows, each with the totals of the equally long period before.
          content:
            application/json:
              schema:
                type: object
                required: [dimension, since, until, published_epochs, previous_published_epochs, rows]
                properties:
                  rows:
                    type: array
                    items:
                      allOf: [{ $ref: "#/components/schemas/Totals" }]
                      required: [key, name, previous]
                      properties:
                        key: { type: string }
                        name: { type: [string, "null"], description: Of an AS; text from the database. }
                        previous: { $ref: "#/components/schemas/Totals" }
        default: { $ref: "#/components/responses/error" }
  /v1/blocklist:
    get:
      operationId: getBlocklist
      summary: Released hosts after the member's policy
      parameters:
        - name: format
          in: query
          schema: { enum: [json, csv, misp, text, nftables, bird, flowspec, routeros], default: json }
        - { name: max_entries, in: query, schema: { type: integer, minimum: 1 } }
        - name: enforce
          in: query
          description: Overrides `blocklist.enforce` for this response.
          schema: { type: boolean }
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/action"
        - $ref: "#/components/parameters/minMembers"
        - $ref: "#/components/parameters/asn"
        - $ref: "#/components/parameters/country"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/excludeAsn"
        - $ref: "#/components/parameters/excludeCountry"
        - $ref: "#/components/parameters/excludeTag"
      responses:
        "200":
          description: The blocklist.
          headers:
            ETag: { description: For `If-None-Match` and `If-Match`., schema: { type: string } }
            Sodalis-Omitted: { description: The entries beyond `max_entries`., schema: { type: integer } }
            Sodalis-Enforce: { description: False in a dry run., schema: { type: boolean } }
            Sodalis-Stale:
              description: Whether the newest epoch is failed, withheld or overdue, or has too few contributors for `min_members`.
              schema: { type: boolean }
          content:
            text/csv: { schema: { type: string } }
            text/plain: { schema: { type: string } }
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/BlocklistSummary"
                  - required: [entries]
                    properties:
                      entries: { type: array, items: { $ref: "#/components/schemas/BlocklistEntry" } }
        "304": { description: The contents have the entity tag in `If-None-Match`. }
        "503":
          description: The list is unknown, not empty. Keep the previous one.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        default: { $ref: "#/components/responses/error" }
  /v1/blocklist/entries:
    get:
      operationId: searchBlocklist
      summary: One page of the blocklist
      parameters:
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/vector"
        - $ref: "#/components/parameters/action"
        - $ref: "#/components/parameters/minMembers"
        - $ref: "#/components/parameters/asn"
        - $ref: "#/components/parameters/country"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/excludeAsn"
        - $ref: "#/components/parameters/excludeCountry"
        - $ref: "#/components/parameters/excludeTag"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/pageLimit"
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/BlocklistSummary" }]
                required: [match_count, entries]
                properties:
                  match_count: { type: integer }
                  entries: { type: array, items: { $ref: "#/components/schemas/BlocklistEntry" } }
        default: { $ref: "#/components/responses/error" }
  /v1/misp/{file}:
    get:
      operationId: getMispFile
      summary: The blocklist as a MISP feed
      parameters:
        - { name: file, in: path, required: true, schema: { type: string }, example: manifest.json }
      responses:
        "200":
          description: The manifest, or the event `UUID.json` that it names.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/error" }
  /v1/decisions:
    get:
      operationId: listDecisions
      summary: The enforced blocks, for CrowdSec bouncers in live mode
      parameters:
        - { name: ip, in: query, description: Selects the bans that contain it., schema: { type: string } }
        - { name: range, in: query, description: The same for a prefix., schema: { type: string } }
        - { name: contains, in: query, description: False selects the bans inside it., schema: { type: boolean } }
        - { name: value, in: query, description: Selects exactly this ban., schema: { type: string } }
        - { name: limit, in: query, description: The size of a page in the order of the ids., schema: { type: integer, minimum: 0 } }
        - { name: offset, in: query, description: The number of bans before the page., schema: { type: integer, minimum: 0 } }
        - { name: id_gt, in: query, description: Selects the bans with a greater id., schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/decisionFilter"
      responses:
        "200":
          description: The bans, or null if there is none.
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Decisions" }, { type: "null" }] }
        default: { $ref: "#/components/responses/error" }
  /v1/decisions/stream:
    get:
      operationId: streamDecisions
      summary: Changes of the enforced blocks, for CrowdSec bouncers
      parameters:
        - { name: startup, in: query, description: Returns all bans., schema: { type: boolean } }
        - $ref: "#/components/parameters/decisionFilter"
      responses:
        "200":
          description: The changes since the last request on this connection, or else since 30 s before the last request with this address and `User-Agent`.
          content:
            application/json:
              schema:
                type: object
                required: [new, deleted]
                properties:
                  new: { $ref: "#/components/schemas/Decisions" }
                  deleted: { $ref: "#/components/schemas/Decisions" }
        default: { $ref: "#/components/responses/error" }
  /v1/allowlist:
    get:
      operationId: listAllowlist
      summary: The entries that have not expired
      responses:
        "200":
          description: The entries.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/AllowlistEntry" } }
        default: { $ref: "#/components/responses/error" }
    post:
      operationId: addToAllowlist
      summary: Adds an entry, or replaces the one for the same prefix
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/AllowlistRequest"
      responses:
        "200": { $ref: "#/components/responses/allowlistEntry" }
        default: { $ref: "#/components/responses/error" }
    patch:
      operationId: extendAllowlist
      summary: Adds all of several entries, or none
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: array, items: { $ref: "#/components/schemas/AllowlistRequest" } }
      responses:
        "200":
          description: The added entries.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/AllowlistEntry" } }
        default: { $ref: "#/components/responses/error" }
  /v1/allowlist/{prefix}:
    delete:
      operationId: removeFromAllowlist
      summary: Removes an entry
      parameters:
        - { name: prefix, in: path, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/allowlistEntry" }
        default: { $ref: "#/components/responses/error" }
  /v1/explain/{address}:
    get:
      operationId: explainAddress
      summary: The signed epochs, own evidence and policy that concern an address
      parameters:
        - $ref: "#/components/parameters/address"
        - name: epochs
          in: query
          description: How many of the newest epochs to search. The default is the expiry period, or 48 MiB of results.
          schema: { type: integer, minimum: 0, maximum: 86400 }
      responses:
        "200":
          description: The explanation.
          content:
            application/json:
              schema:
                type: object
                required: [address, host, searched_epoch_count, releases, own_evidence, policy, history]
                properties:
                  address: { type: string }
                  host: { type: string }
                  searched_epoch_count: { type: integer }
                  releases:
                    type: array
                    items:
                      type: object
                      properties:
                        epoch: { type: integer }
                        start: { type: string, format: date-time }
                        hash: { type: string }
                        signed_by: { $ref: "#/components/schemas/Strings" }
                        source: { $ref: "#/components/schemas/Source" }
                  history: { $ref: "#/components/schemas/History" }
                  own_evidence:
                    type: object
                    properties:
                      window_probe_count: { type: integer }
                      votes: { type: array, items: { type: object } }
                  policy:
                    type: object
                    properties:
                      entry: { anyOf: [{ $ref: "#/components/schemas/BlocklistEntry" }, { type: "null" }] }
                      entry_count: { type: integer, description: The entries that overlap the host. }
                      entries: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/BlocklistEntry" } }
                      enforcing_outputs: { type: array, items: { type: string }, description: The paths of the outputs that select one of those entries and are no dry run. }
                      protections: { type: array, items: { type: object, required: [prefix, reason] } }
                      allowlist: { type: array, items: { $ref: "#/components/schemas/AllowlistEntry" } }
        default: { $ref: "#/components/responses/error" }
  /v1/history/{address}:
    get:
      operationId: getHistory
      summary: When, how often and why an address or prefix was released
      parameters:
        - $ref: "#/components/parameters/address"
      responses:
        "200":
          description: The history.
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        default: { $ref: "#/components/responses/error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: What the dashboard shows, including the member's private view
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [member, time, groups, epochs, own_floods, own_sources, blocklist, intake]
                properties:
                  member: { type: string }
                  time: { type: string, format: date-time }
                  groups: { type: object, description: Reachability and live nodes by group. }
                  epochs: { type: array, items: { $ref: "#/components/schemas/Summary" } }
                  own_floods:
                    type: object
                    required: [is_known, count, packets_per_second, bits_per_second, heaviest]
                    properties:
                      is_known: { type: boolean, description: Whether enough records have arrived since the start to rule out a flood. }
                      heaviest: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/OwnFlood" } }
                  own_source_count: { type: integer }
                  last_event_id: { type: integer, format: int64 }
                  own_sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
                  blocklist: { anyOf: [{ $ref: "#/components/schemas/BlocklistSummary" }, { type: "null" }] }
                  blocklist_impact:
                    type: object
                    description: Estimated own traffic, and the part of it from blocked sources.
                    required: [seconds, packets, bytes, blocked_packets, blocked_bytes]
                  blocklist_value:
                    type: object
                    required: [entry_count, unreported_count, listed_first_count, median_lead_seconds]
                  blocklist_outputs: { type: array, items: { type: object, required: [path, updated, blocklist, error] } }
                  webhooks: { type: array, items: { type: object, required: [name, error, checked] } }
                  problems: { type: array, items: { type: object, required: [kind, message, is_critical] } }
                  intake: { type: object, description: "Collectors, exporters and own evidence." }
        default: { $ref: "#/components/responses/error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: The metrics.
          content: { application/openmetrics-text: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the gateway can submit, store and serve results
      security: []
      responses:
        "200": { description: Healthy., content: { text/plain: { schema: { type: string } } } }
        "503": { description: The cause., content: { text/plain: { schema: { type: string } } } }
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
    basic: { type: http, scheme: basic, description: "The token as the password, for GET and HEAD." }
    apiKey: { type: apiKey, in: header, name: X-Api-Key }
  parameters:
    epoch:
      name: epoch
      in: path
      required: true
      schema: { type: string, pattern: "^([0-9]+|latest)$" }
      example: latest
    after: { name: after, in: query, description: An epoch., schema: { type: integer, minimum: 0 } }
    eventTypes:
      name: type
      in: query
      description: Event types, separated by commas.
      schema: { type: string }
      example: own_flood_started,own_flood_ended
    afterEvent: { name: after, in: query, description: An event id., schema: { type: integer, minimum: 0 } }
    since:
      name: since
      in: query
      description: An RFC 3339 time, a UTC date, Unix seconds, or an age such as `7d`. `after` takes precedence.
      schema: { type: string }
    address:
      name: address
      in: path
      required: true
      description: An address, or a prefix up to an IPv4 /8 or an IPv6 /16.
      schema: { type: string }
      example: 203.0.113.7
    periodStart: { name: since, in: query, description: "A time, a UTC date, Unix seconds or an age; by default 7 days before `until`.", schema: { type: string }, example: 30d }
    periodEnd: { name: until, in: query, description: Like `since`; by default the present., schema: { type: string } }
    asn: { name: asn, in: query, description: Needs `enrichment.databases`., schema: { type: string }, example: AS64500 }
    country: { name: country, in: query, description: Needs `enrichment.databases`., schema: { type: string }, example: NL }
    tag: { name: tag, in: query, description: A name in `enrichment.tags`., schema: { type: string } }
    excludeAsn: { name: exclude_asn, in: query, schema: { type: string } }
    excludeCountry: { name: exclude_country, in: query, schema: { type: string } }
    excludeTag: { name: exclude_tag, in: query, schema: { type: string } }
    search:
      name: search
      in: query
      description: An address, a prefix, or the leading octets or groups of an address.
      schema: { type: string }
    kind: { name: kind, in: query, schema: { $ref: "#/components/schemas/Kind" } }
    service: { name: service, in: query, schema: { type: string }, example: telnet }
    vector: { name: vector, in: query, schema: { type: string }, example: ntp }
    action: { name: action, in: query, schema: { enum: [block, rate_limit, monitor] } }
    minMembers: { name: min_members, in: query, schema: { type: integer, minimum: 0, maximum: 65535 } }
    order: { name: order, in: query, schema: { enum: [address, weight], default: address } }
    offset: { name: offset, in: query, schema: { type: integer, minimum: 0, default: 0 } }
    pageLimit: { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 100 } }
    decisionFilter:
      name: filter
      in: query
      description: Each parameter is a list separated by commas.
      schema:
        type: object
        propertyNames: { enum: [scopes, origins, type, scenarios_containing, scenarios_not_containing] }
        additionalProperties: { type: string }
    resultLimit:
      name: limit
      in: query
      description: Ends the response after this many results.
      schema: { type: integer, minimum: 0 }
    summary:
      name: summary
      in: query
      description: Returns a Summary in place of each Result.
      schema: { type: boolean, default: false }
  responses:
    error:
      description: The cause. It is plain text if a parameter or body cannot be parsed.
      content:
        application/json: { schema: { $ref: "#/components/schemas/Error" } }
        text/plain: { schema: { type: string } }
    eventsDeleted:
      description: Events after that id have been deleted, or the gateway has lost it. Read from the beginning again.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    allowlistEntry:
      description: The entry. The change is durable, and the blocklist reflects it.
      content: { application/json: { schema: { $ref: "#/components/schemas/AllowlistEntry" } } }
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: { type: string }
        message: { type: string, description: "The same text, for CrowdSec's bouncers." }
    Strings: { type: array, items: { type: string } }
    Kind: { enum: [scan, flood, slow_scan] }
    Status: { enum: [published, withheld, failed] }
    Epoch:
      type: object
      required: [epoch, start, status, contributors, hash]
      properties:
        epoch: { type: integer }
        start: { type: string, format: date-time }
        status: { $ref: "#/components/schemas/Status" }
        reason: { type: string, description: Why the epoch failed. }
        contributors: { $ref: "#/components/schemas/Strings" }
        partial_contributors:
          $ref: "#/components/schemas/Strings"
          description: The contributors that lacked records because of a start or an outage.
        window_gap_contributors:
          $ref: "#/components/schemas/Strings"
          description: The others that may lack votes, because such a fault is still in their scan window.
        hash: { type: string }
    Summary:
      allOf:
        - $ref: "#/components/schemas/Epoch"
        - required: [latency_ms]
          properties:
            latency_ms:
              type: [integer, "null"]
              description: From the close to the verified result, if the gateway was running then.
    Result:
      allOf:
        - $ref: "#/components/schemas/Epoch"
        - required: [sources, intermediate_prefixes, activity, truncated, invalid_shards, signatures]
          properties:
            sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
            intermediate_prefixes: { $ref: "#/components/schemas/Strings" }
            activity: { type: object }
            truncated:
              type: boolean
              description: >
                Whether at least `min_reporters` members dropped votes
                (`activity.incomplete_reports`), a source lacks its attributes, or the descent
                stopped at `max_expanded_prefixes`. The losses of fewer members are not disclosed.
            invalid_shards: { type: array, items: { type: object, required: [member, shard] } }
            submission_ids: { $ref: "#/components/schemas/Strings" }
            previous_hash: { type: string }
            signatures: { type: object, additionalProperties: { type: string } }
            votes: { type: array, items: { type: object }, description: The groups' endorsements that justify a failure. }
    Source:
      type: object
      required: [prefix, min_members, kinds, hosts, services, vectors, min_packets]
      properties:
        prefix: { type: string, description: An IPv4 /24 or IPv6 /48. }
        min_members: { type: integer }
        kinds: { type: array, items: { $ref: "#/components/schemas/Kind" } }
        hosts: { $ref: "#/components/schemas/Strings" }
        services: { $ref: "#/components/schemas/Strings" }
        vectors: { $ref: "#/components/schemas/Strings" }
        min_packets: { type: integer }
        min_destinations: { type: integer }
        min_ports: { type: integer }
        min_flooded_destinations: { type: integer }
    Submission:
      type: object
      required: [epoch, member, submission_id, receipts, inclusion]
      properties:
        epoch: { type: integer }
        member: { type: string }
        submission_id: { type: string }
        group_count: { type: integer, default: 3, description: Absent in a consortium of three groups. }
        receipts:
          type: object
          description: By group.
          additionalProperties:
            type: object
            required: [statement, signature]
            properties:
              statement: { type: object, properties: { verdict: { enum: [accepted, late, conflict] } } }
              signature: { type: string }
        inclusion: { enum: [included, excluded, replaced, epoch_failed, null] }
        losses:
          type: array
          description: >-
            Why the submission may lack votes. `socket_full`, `sequence_gap`, `queue_full`, `memory_limit` and
            `sketch_capacity` make it incomplete, `missing_template` and `window_gap` give it a window
            gap, `record_lost` means that the causes are unknown, and every other cause makes it partial.
          items:
            type: object
            required: [cause, collector]
            properties:
              cause:
                enum: [gateway_started, no_collector, collector_started, collector_unreachable,
                  collector_suspended, socket_full, queue_full, memory_limit, sketch_capacity,
                  missing_template, window_gap, clock_stepped, clock_uncertain, slow_link,
                  template_lost, collector_list_lost, sequence_gap, record_lost]
              collector: { type: [string, "null"] }
    BlocklistSummary:
      type: object
      required: [epoch, stale, enforce, entry_count, protected_count, omitted_count]
      properties:
        epoch: { type: [integer, "null"], description: The newest published epoch. }
        stale: { type: boolean }
        enforce: { type: boolean }
        entry_count: { type: integer }
        protected_count: { type: integer }
        omitted_count: { type: integer }
        filtered_count: { type: integer, description: Entries that a filter or policy excludes. }
        reflection_ports:
          description: The UDP source ports of the reflected floods in the unexpired results.
          type: array
          items: { type: integer }
    Totals:
      type: object
      required: [epochs, releases, peak_sources, peak_packets_per_second]
      properties:
        epochs: { type: integer, description: The results that name the value. }
        releases: { type: integer, description: Its sources summed over those results; 0 for a port. }
        peak_sources: { type: integer }
        peak_packets_per_second: { type: integer, description: Of a vector. }
    Origin:
      type: object
      description: From the member's own files. The fields are absent without an `[enrichment]` table.
      properties:
        asn: { type: [integer, "null"] }
        as_name: { type: [string, "null"], description: Text from the database; escape it. }
        country: { type: [string, "null"], description: ISO 3166-1 alpha-2. }
        tags: { $ref: "#/components/schemas/Strings" }
    BlocklistEntry:
      type: object
      allOf: [{ $ref: "#/components/schemas/Origin" }]
      required: [prefix, action, expires, spoofable, reflector]
      properties:
        prefix: { type: string }
        action: { enum: [block, rate_limit, monitor] }
        expires: { type: string, format: date-time }
        since: { type: string, format: date-time }
        min_packets: { type: integer }
        first_epoch: { type: integer }
        last_epoch: { type: integer }
        min_members: { type: integer }
        kinds: { type: array, items: { $ref: "#/components/schemas/Kind" } }
        vectors: { $ref: "#/components/schemas/Strings" }
        services: { $ref: "#/components/schemas/Strings" }
        spoofable: { type: boolean }
        reflector: { type: boolean }
    Decisions:
      type: array
      items:
        type: object
        required: [id, origin, type, scope, value, duration, scenario]
    AllowlistEntry:
      type: object
      required: [prefix, reason, added, expires]
      properties:
        prefix: { type: string }
        reason: { type: string }
        added: { type: string, format: date-time }
        expires: { type: [string, "null"], format: date-time }
    AllowlistRequest:
      type: object
      required: [prefix, reason]
      additionalProperties: false
      properties:
        prefix: { type: string, description: An address or a prefix. }
        reason: { type: string, minLength: 1, maxLength: 500 }
        expires_in_seconds: { type: [integer, "null"], minimum: 1, maximum: 4294967295 }
    OwnFlood:
      type: object
      required: [destination, vector, first_seen, last_seen, packets_per_second, bits_per_second, spoofed, shared]
      properties:
        destination: { type: string }
        vector: { type: string }
        first_seen: { type: string, format: date-time }
        last_seen: { type: string, format: date-time }
        packets_per_second: { type: integer, format: int64 }
        bits_per_second: { type: integer, format: int64 }
        peak_packets_per_second: { type: integer, format: int64 }
        peak_bits_per_second: { type: integer, format: int64 }
        spoofed: { type: boolean }
        shared:
          type: [boolean, "null"]
          description: Whether several members have had the vector during the flood; null without a published result.
    Event:
      type: object
      description: >-
        A `source_listed` or `source_changed` also has the fields of a BlocklistEntry, and an
        `own_flood_started` or `own_flood_ended` those of an OwnFlood.
      required: [id, time, epoch, type]
      properties:
        id: { type: integer, format: int64 }
        time: { type: string, format: date-time }
        occurred: { type: string, format: date-time, description: When the change took effect if that was over 10 s before `time`. }
        flows_stopped: { type: boolean, description: Present in an `own_flood_ended` if the flood's exporter has stopped sending records. }
        epoch: { type: integer }
        type:
          enum: [source_listed, source_changed, source_expired, flood_started, flood_ended, own_source_listed,
                 own_flood_started, own_flood_ended]
        prefix: { type: string }
        reason: { enum: [expired, policy] }
        vector: { type: string }
        min_packets_per_second: { type: integer }
        spoofed: { type: boolean }
    Releases:
      type: [object, "null"]
      required: [first_seen, last_seen, first_epoch, last_epoch, epoch_count, evidence]
      properties:
        prefix: { type: string, description: Absent in `total` and `days`. }
        date: { type: string, format: date, description: Only in `days`. }
        first_seen: { type: string, format: date-time }
        last_seen: { type: string, format: date-time }
        last_active_after:
          type: string
          format: date-time
          description: Only in `/v1/own-sources`. The host sent its last reported traffic between this time and `last_seen`.
        epoch_count: { type: integer, description: "Exact for a host, /24 or /48; else a lower bound." }
        evidence: { type: object, required: [min_members, min_packets, kinds, vectors, services] }
    History:
      type: object
      required: [prefix, searched, total, days, host_count, hosts, enclosing_source, neighbor_count, neighbors]
      properties:
        prefix: { type: string }
        searched: { type: [object, "null"], required: [start, end] }
        missing:
          description: The periods inside `searched` whose results were no longer available, if any.
          type: array
          items: { type: object, required: [start, end] }
        total: { $ref: "#/components/schemas/Releases" }
        days: { type: array, items: { $ref: "#/components/schemas/Releases" } }
        host_count: { type: integer }
        hosts: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/Releases" } }
        enclosing_source: { $ref: "#/components/schemas/Releases" }
        neighbor_count: { type: integer }
        neighbors: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/Releases" } }
