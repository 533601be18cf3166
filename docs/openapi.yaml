openapi: 3.1.0
info:
  title: Latchkey
  version: "1"
  description: Sign in, mint tokens, write marks and change the estate. Any server of any region answers. A request that has waited at its sender gives its age in the header Latchkey-Age-Ms. A request from a web page of another origin gets 403 cross_site.
security:
  - signIn: []
  - {consoleCookie: [], consoleHeader: []}
paths:
  /v1/sign-ins:
    post:
      operationId: signIn
      summary: Trade a password and a code, or a job's key, for a sign-in.
      security: []
      parameters:
        - {name: Latchkey-Console, in: header, description: "With any value, the credential comes only in a cookie.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInRequest"}}}
      responses:
        "200":
          description: Signed in.
          headers:
            Set-Cookie: {description: "With Latchkey-Console: __Host-latchkey, which is HttpOnly, Secure and SameSite=Strict.", schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sso/attempts:
    post:
      operationId: beginSso
      summary: Begin a single sign-on. It needs a directory majority.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SsoAttemptRequest"}}}
      responses:
        "200":
          description: Send the browser to authorization_url.
          content: {application/json: {schema: {$ref: "#/components/schemas/SsoAttemptReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sso/proofs:
    post:
      operationId: proveSso
      summary: Trade the browser's answer for a proof. The provider takes each answer once.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SsoProofRequest"}}}
      responses:
        "200":
          description: Send the proof to /v1/sign-ins.
          content: {application/json: {schema: {$ref: "#/components/schemas/SsoProofReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/emergency/challenges:
    post:
      operationId: drawChallenge
      summary: Begin an emergency sign-in, in a region that is cut off.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChallengeRequest"}}}
      responses:
        "200":
          description: Sign the challenge, and send it back to the same server within a minute.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChallengeReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/emergency/sign-ins:
    post:
      operationId: signInByKey
      summary: Sign in by SSH key. A server takes each of its challenges once.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignatureRequest"}}}
      responses:
        "200":
          description: It has only emergency grants, on this region's devices, until the heal.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/emergency/extensions:
    post:
      operationId: extend
      summary: Ask to keep emergency grants working past the ceiling. It takes two engineers with the right extend.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExtensionRequest"}}}
      responses:
        "200":
          description: The region's store has the request. A retry with the same id extends nothing further.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExtensionReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/invitations:
    post:
      operationId: invite
      summary: Make a one-time invitation for an engineer. For admins, and the right invite. It changes nothing until it is used.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/InvitationRequest"}}}
      responses:
        "200":
          description: Invited.
          content: {application/json: {schema: {$ref: "#/components/schemas/InvitationReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/invitation:
    get:
      operationId: invitation
      summary: Describe the bearer's invitation, if it can still be used.
      security:
        - invitation: []
      responses:
        "200":
          description: It can.
          content: {application/json: {schema: {$ref: "#/components/schemas/InvitationReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/enrolments:
    post:
      operationId: enrol
      summary: Use an invitation to set a password and a code secret.
      security:
        - invitation: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EnrolmentRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    post:
      operationId: mint
      summary: Mint a single-use token for one device.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: Minted.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/marks:
    post:
      operationId: mark
      summary: Revoke, lock or unlock, all or nothing. For admins, and the rights revoke and unlock, but anyone may revoke their own sign-in, and an expired sign-in may revoke itself.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MarksRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/local-marks:
    post:
      operationId: lockHere
      summary: Lock principals, devices or groups in this server's region alone, all or nothing. It works in a cut, and past the ceiling. For admins and responders.
      description: Each mark is of kind lock. The bearer may also be a job's key. The reply takes 4 s.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MarksRequest"}}}
      responses:
        "200":
          description: The region's witness has committed the locks. The outcome is local, and never saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangeReply"}}}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/local-locks:
    get:
      operationId: localLocks
      summary: The local locks of every region that answers. For admins, and the rights read, revoke and unlock. The bearer may also be a job's key.
      responses:
        "200":
          description: The locks, each region's oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/LocalLocksReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    post:
      operationId: apply
      summary: Add, replace and remove principals, devices, roles, grants, platforms and upstreams, all or nothing. For admins, and for devices the right inventory.
      parameters:
        - {name: against, in: query, description: "With dry_run, a period such as 24h whose recorded commands are judged before and after. It needs the right to read.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangesRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/syncs:
    post:
      operationId: sync
      summary: Bring a job's engineers in step with a whole list of people. For that job, and admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SyncRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reverts:
    post:
      operationId: revert
      summary: Undo one change of devices, roles or grants, as a new change. With 409, the errors name each record that would stay. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevertRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reseals:
    post:
      operationId: reseal
      summary: Seal every device and code secret again, with this server's first key. It revokes nobody. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ResealRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/role-requests:
    post:
      operationId: requestRole
      summary: Ask for a role for a time. The diff's one entry has the request's id for its name. For whoever has a grant on request.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RoleRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/approvals:
    post:
      operationId: approve
      summary: Approve somebody else's request. For the approvers of its grant.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DecisionRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/denials:
    post:
      operationId: deny
      summary: Deny a request, or end an approved one. For its author, its approvers, admins and the right revoke.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DecisionRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/requests:
    get:
      operationId: requests
      summary: The caller's requests, and those that it may decide. Admins and the right read get all.
      responses:
        "200":
          description: The newest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestsReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrades:
    post:
      operationId: upgrade
      summary: Commit this server's feature level. A conflict names the processes that do not support it, or did not answer. It is safe to repeat. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/UpgradeRequest"}}}
      responses:
        "200":
          description: Every process supports the level. Unless this was a dry run, it is committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/LevelReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups:
    post:
      operationId: beginBackup
      summary: Begin a backup, which this server holds until no piece has been asked for in a minute. For admins.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {}}}}
      responses:
        "200":
          description: The backup is ready to be fetched.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup-pieces:
    get:
      operationId: backupPiece
      summary: One piece of a backup. The file is the pieces in order, and then their SHA-256. A conflict means that this server does not hold the backup. For admins.
      parameters:
        - {name: backup, in: query, required: true, schema: {type: string}}
        - {name: piece, in: query, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The piece, which is sealed.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupPiece"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/growths:
    post:
      operationId: grow
      summary: Give a region as many shards as are listed, once the new members are up. Repeat it to see how far the devices have moved. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GrowthRequest"}}}
      responses:
        "200":
          description: The region has those shards, unless waiting_for says what is in the way.
          content: {application/json: {schema: {$ref: "#/components/schemas/GrowthReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/homes:
    get:
      operationId: drainOf
      summary: Where a region's devices have their home, and how far they have moved. For any sign-in.
      parameters:
        - {name: region, in: query, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: integer, format: int64, minimum: 0}, description: A server that has yet to hear of the order with this version answers no_lease.}
      responses:
        "200":
          description: As far as this server knows.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/drains:
    post:
      operationId: drain
      summary: Give a region's devices another home, or take them back. It may be repeated. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}
      responses:
        "200":
          description: The order is saved, unless waiting_for says what is in the way.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/locks:
    get:
      operationId: locks
      summary: The locks that stand on one subject. For admins, and the rights read and unlock. Give exactly one parameter.
      parameters:
        - {name: principal, in: query, schema: {type: string}}
        - {name: device, in: query, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "200":
          description: The standing locks, if any.
          content: {application/json: {schema: {$ref: "#/components/schemas/LocksReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/principals:
    get:
      operationId: principals
      summary: One page of the principals, with no secrets. For admins, and the right read.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {$ref: "#/components/parameters/Group"}
        - {name: only, in: query, description: "Those with any admin right, or with nothing to sign in with.", schema: {type: string, enum: [admins, unenrolled]}}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/PrincipalPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices:
    get:
      operationId: devices
      summary: One page of the devices, with no secrets. For admins, and the rights read and inventory.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {$ref: "#/components/parameters/Group"}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/DevicePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roles:
    get:
      operationId: roles
      summary: One page of the roles. For admins, and the right read.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/RolePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/grants:
    get:
      operationId: grants
      summary: One page of the grants. For admins, and the right read.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/GrantPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upstreams:
    get:
      operationId: upstreams
      summary: One page of the upstreams. For admins, and the right read.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/UpstreamPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/platforms:
    get:
      operationId: platforms
      summary: One page of the platforms, shipped ones included. For admins, and the rights read and inventory.
      parameters:
        - {$ref: "#/components/parameters/Name"}
        - {name: only, in: query, description: Leaves out the shipped ones., schema: {type: string, enum: [own]}}
        - {$ref: "#/components/parameters/Snapshot"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlatformPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/locked:
    get:
      operationId: locked
      summary: One page of the subjects that are locked. For admins, and the rights read and unlock.
      parameters:
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/LockedPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/access:
    get:
      operationId: access
      summary: One page of the devices that a principal's grants reach, or of the principals who have one for a device. With neither parameter it is about the caller, which anyone may ask. The rest is for admins, and the right read.
      parameters:
        - {name: principal, in: query, schema: {type: string}}
        - {name: device, in: query, schema: {type: string}}
        - {name: at, in: query, description: "As it was then, by the audit log, with the roles that could be requested. It needs the right read.", schema: {type: string, format: date-time}}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/AccessPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/whoami:
    get:
      operationId: whoami
      summary: The caller, its sign-in and its rights.
      responses:
        "200":
          description: The caller.
          content: {application/json: {schema: {$ref: "#/components/schemas/WhoamiReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/logins:
    get:
      operationId: logins
      summary: One page of the logins of every region that answers. For admins, and the right read.
      parameters:
        - {name: principal, in: query, schema: {type: string}}
        - {name: device, in: query, schema: {type: string}}
        - {name: unstoppable, in: query, description: "Only logins in that state, and revoked ones on Linux.", schema: {type: boolean}}
        - {name: index, in: query, description: A region that lacks the marks up to here is unanswered., schema: {type: integer}}
        - {name: after, in: query, description: "The next of the page before, with the same filters.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/LoginsReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/own-logins:
    get:
      operationId: ownLogins
      summary: One page of the caller's own logins, from every region that answers.
      parameters:
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/LoginsReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/closed-lines:
    post:
      operationId: closeLine
      summary: End the logins on a line, and take it off the list. It brings no retired name back. For admins. A 409 means that it has changed since it was listed. After a 503 it may or may not be closed.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CloseRequest"}}}
      responses:
        "200":
          description: This line is closed, whether or not it was open.
          content: {application/json: {schema: {$ref: "#/components/schemas/LineSpec"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/retired-names:
    get:
      operationId: retiredNames
      summary: Whose plain login names wait for a close. For admins, and the right read.
      responses:
        "200":
          description: All of them.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetiredNamesReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/closed-names:
    post:
      operationId: closeNames
      summary: Vouch that no revoked shell is left under these plain names, which brings them back, all or nothing. For admins. A 409 means that one was retired again after the listing, or that a region did not answer.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CloseNamesRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: audit
      summary: One page of the audit records of every region that answers, in time order. For admins, and the right read.
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: device, in: query, schema: {type: string}}
        - {name: event, in: query, description: One of those in docs/audit.md. Any other is invalid., schema: {type: string}}
        - {name: command, in: query, description: "RE2 that a command must contain, ignoring case. A page may then be empty and have a next.", schema: {type: string}}
        - {name: outcome, in: query, description: "An outcome, or not_ok for every failure. A page may then be empty and have a next.", schema: {type: string}}
        - {name: since, in: query, description: Records of this time are included., schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Records of this time are not., schema: {type: string, format: date-time}}
        - {name: after, in: query, description: "The next of the page before, with the same filters.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/explanations:
    post:
      operationId: explain
      summary: The grants, role and rule that decide a command. For admins, and the right read.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExplainRequest"}}}
      responses:
        "200":
          description: What this server's policy says.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExplainReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: cluster
      summary: Every region and process, as far as this server can see them. A server with no lease answers 503.
      parameters:
        - {name: count, in: query, schema: {type: string, enum: [short_secrets]}}
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: status
      summary: This server's state.
      security: []
      responses:
        "200":
          description: Its state.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusReply"}}}
  /healthz:
    get:
      operationId: health
      summary: Whether the process is alive.
      security: []
      responses:
        "200": {description: It is., content: {text/plain: {}}}
  /readyz:
    get:
      operationId: readiness
      summary: Whether this server can answer devices, being current or cut with its device ports open.
      security: []
      responses:
        "200": {description: It is., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: metrics
      summary: Counters and gauges, in Prometheus's text format.
      security: []
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
components:
  parameters:
    Name: {name: name, in: query, description: Only this record. An unknown name is a 404., schema: {type: string}}
    Group: {name: group, in: query, description: Only this group's members., schema: {type: string}}
    Snapshot:
      name: snapshot
      in: query
      description: >-
        With new, the server holds its present estate, and the reply names it. With that name, a page of any list is
        from the same estate. Another server answers 409, and so does this one once it has let the snapshot go.
      schema: {type: string}
    After: {name: after, in: query, description: The next of the page before., schema: {type: string}}
    Limit: {name: limit, in: query, description: A page also ends after about 400 KiB., schema: {type: integer, minimum: 1, maximum: 5000, default: 1000}}
  securitySchemes:
    signIn: {type: http, scheme: bearer, description: The credential of a sign-in.}
    consoleCookie: {type: apiKey, in: cookie, name: __Host-latchkey, description: "The same credential, as a browser keeps it."}
    consoleHeader: {type: apiKey, in: header, name: Latchkey-Console, description: "Any value. With it, the cookie counts and Authorization does not."}
    invitation: {type: http, scheme: bearer, description: An invitation.}
  responses:
    Saved:
      description: Saved on a directory majority or, for a dry run, checked.
      content: {application/json: {schema: {$ref: "#/components/schemas/ChangeReply"}}}
    Refused:
      description: Refused. This attempt will never apply.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unknown:
      description: Unknown. Send the same request again, with the same request id.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Problem:
      description: An RFC 9457 problem document.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    SignInRequest:
      type: object
      description: Either key alone, or proof, or user, password and code.
      properties:
        user: {type: string}
        password: {type: string}
        code: {type: string, pattern: "^[0-9]{6}$"}
        request_id: {type: string, description: Random. A retry with it gets the same sign-in.}
        key: {type: string}
        proof: {type: string}
        place: {type: string, description: "Any text, with a key. The logout of one such sign-in ends all that the key has made for that place so far."}
    ChallengeRequest:
      type: object
      required: [user]
      properties:
        user: {type: string}
    ChallengeReply:
      type: object
      required: [challenge, namespace, region]
      properties:
        challenge: {type: string, description: "Sign exactly this, with no line end."}
        namespace: {type: string, enum: [latchkey-emergency], description: For ssh-keygen's -n.}
        region: {type: string}
    SignatureRequest:
      type: object
      required: [user, challenge, signature]
      properties:
        user: {type: string}
        challenge: {type: string}
        signature: {type: string, description: What ssh-keygen -Y sign prints.}
        password: {type: string, description: Not needed if a hardware key has verified its user.}
    ExtensionRequest:
      type: object
      required: [request_id, duration, reason]
      properties:
        request_id: {type: string}
        duration: {type: string, description: "Like 2h, and up to 24h. The shorter of the two people's counts."}
        reason: {type: string}
    ExtensionReply:
      type: object
      required: [state, region, people, until]
      properties:
        state: {type: string, enum: [waiting, extended]}
        region: {type: string}
        people: {type: array, items: {type: string}}
        until: {type: string, format: date-time, description: "When the request lapses, or else when the extension ends."}
    SsoAttemptRequest:
      type: object
      required: [redirect_uri]
      properties:
        redirect_uri: {type: string, description: "http://127.0.0.1:PORT/callback, or one of the server's redirect_uris."}
    SsoAttemptReply:
      type: object
      required: [authorization_url, state, attempt, expires_at]
      properties:
        authorization_url: {type: string}
        state: {type: string, description: The browser returns with this.}
        attempt: {type: string, description: A secret that the caller keeps.}
        expires_at: {type: string, format: date-time}
    SsoProofRequest:
      type: object
      required: [attempt, response]
      properties:
        attempt: {type: string}
        response: {type: string, description: The query that the browser returned with.}
    SsoProofReply:
      type: object
      required: [proof]
      properties:
        proof: {type: string}
    SyncRequest:
      type: object
      required: [request_id, job, people]
      properties:
        request_id: {type: string}
        dry_run: {type: boolean}
        job: {type: string}
        issuer: {type: string, description: The provider that knows the people by their subjects.}
        people: {type: array, items: {$ref: "#/components/schemas/Person"}}
        confirm_removals: {type: boolean}
    Person:
      type: object
      required: [id, groups]
      properties:
        id: {type: string, description: It outlasts a rename.}
        name: {type: string}
        groups: {type: array, items: {type: string}}
        subject: {type: string}
    SignInReply:
      type: object
      required: [id, expires_at]
      properties:
        credential: {type: string, description: Absent only if it comes in a cookie.}
        id: {type: string}
        expires_at: {type: string, format: date-time}
    InvitationRequest:
      type: object
      required: [user]
      properties:
        user: {type: string}
    InvitationReply:
      type: object
      required: [invitation, id, user, expires_at]
      properties:
        invitation: {type: string, description: A secret.}
        id: {type: string, description: A mark on this sign-in id ends the invitation.}
        user: {type: string}
        expires_at: {type: string, format: date-time}
    EnrolmentRequest:
      type: object
      required: [request_id, password, totp_secret, code]
      properties:
        request_id: {type: string, description: "Random, and kept private. A retry repeats all but the code."}
        password: {type: string, minLength: 12, maxLength: 1024}
        totp_secret: {type: string, description: 128 to 512 random bits in base32.}
        code: {type: string, pattern: "^[0-9]{6}$", description: A present code of that secret. It is spent.}
    TokenRequest:
      type: object
      required: [device]
      properties:
        device: {type: string}
        stand_in: {type: boolean, description: "Mint in this server's region if the device's own cannot be reached. Send it once no server of that region answers."}
    TokenReply:
      type: object
      required: [token, id, user, expires_at]
      properties:
        token: {type: string}
        id: {type: string}
        user: {type: string, description: The name to log in under.}
        expires_at: {type: string, format: date-time}
        standing_user: {type: string, description: "The name under which all of the principal's tokens for the device work, until its next revocation. With stand_in there is no such name, and this repeats user."}
        stand_in: {type: string, description: "The region that keeps the token in place of the device's own. The token then works only under user."}
    MarksRequest:
      type: object
      required: [request_id, marks]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        marks: {type: array, minItems: 1, maxItems: 5000, items: {$ref: "#/components/schemas/MarkSpec"}}
    MarkSpec:
      type: object
      description: Names exactly one subject or group. A principal, a device and a key can be locked.
      required: [kind]
      properties:
        kind:
          type: string
          enum: [revoke, lock, unlock, logout]
          description: >-
            A logout is the only mark in its request, and names the sign-in that sends it. It ends that
            sign-in's logins and retires no name.
        principal: {type: string}
        device: {type: string}
        sign_in: {type: string}
        key: {type: string}
        token: {type: string}
        lock: {type: integer, description: "For an unlock, the index of the lock to release, or the number of a local lock. By default, all of them, unless an operator's is newer than the sign-in or than a dated request id."}
        reason: {type: string}
        group: {type: string, description: "To revoke or lock, each principal that is in this group now."}
        device_group: {type: string, description: The same for devices.}
    RevertRequest:
      type: object
      required: [request_id, index]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        index: {type: integer, description: The one that the change was saved at.}
        dry_run: {type: boolean}
        partly: {type: boolean, description: "Leaves alone what cannot be undone, or was edited since."}
        new_device_secret: {type: string, description: The secret of each device that is put back.}
    ResealRequest:
      type: object
      required: [request_id]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        dry_run: {type: boolean}
    UpgradeRequest:
      type: object
      properties:
        dry_run: {type: boolean}
    GrowthRequest:
      type: object
      required: [region, shards]
      properties:
        region: {type: string}
        shards:
          type: array
          description: All of the region's shards, old and new, each with its three members.
          items: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Member:
      type: object
      required: [address]
      properties:
        address: {$ref: "#/components/schemas/Address"}
        via: {type: object, description: "For some regions, what their processes dial instead.", additionalProperties: {$ref: "#/components/schemas/Address"}}
    Address:
      type: object
      required: [host, port]
      properties:
        host: {type: string}
        port: {type: integer}
    DrainRequest:
      type: object
      required: [region, to]
      properties:
        region: {type: string}
        to: {type: string, description: "The region itself, to take its devices back."}
        lost: {type: boolean, description: "Wait for nothing from the region, and end the logins that it has."}
    DrainReply:
      type: object
      description: Every device has moved once steps_done equals steps.
      required: [region, to, lost, steps_done, steps, version, waiting_for]
      properties:
        region: {type: string}
        to: {type: string}
        lost: {type: boolean}
        steps_done: {type: integer}
        steps: {type: integer}
        version: {type: integer, format: int64, description: "The index of the newest order, for any region, that the server knows of."}
        waiting_for: {type: array, items: {type: string}, description: Why the order has not been saved yet.}
    GrowthReply:
      type: object
      description: Every device has moved once steps_done equals steps.
      required: [shards, steps_done, steps, waiting_for]
      properties:
        shards: {type: integer}
        steps_done: {type: integer}
        steps: {type: integer}
        waiting_for: {type: array, items: {type: string}, description: Why the shards that were asked for have not been added yet.}
    LevelReply:
      type: object
      description: An upgrade is due while the two differ.
      required: [committed, supported]
      properties:
        committed: {type: integer}
        supported: {type: integer, description: The newest feature level of the server that answers.}
        retired: {type: array, items: {type: string}, description: "The ids of the principals and devices whose plain names this upgrade retired, or would retire."}
    RetiredNamesReply:
      type: object
      required: [retired, unanswered]
      properties:
        retired:
          type: array
          items: {$ref: "#/components/schemas/Retired"}
        seen: {type: integer, format: int64, description: What a close takes back. Absent if a region did not answer.}
        unanswered: {type: array, items: {type: string}}
    Retired:
      type: object
      required: [subject, index]
      properties:
        subject: {type: string, description: "principal:NAME, device:NAME, or era for every name after a restore or an override."}
        index: {type: integer, format: int64, description: That of the newest change that retired its names.}
    CloseNamesRequest:
      type: object
      required: [request_id, subjects, seen]
      properties:
        request_id: {type: string}
        subjects: {type: array, minItems: 1, maxItems: 5000, items: {type: string}, description: As they are listed.}
        seen: {type: integer, format: int64, description: From the listing that was taken before the boxes were checked.}
        reason: {type: string}
    BackupReply:
      type: object
      required: [id, index, time, pieces]
      properties:
        id: {type: string}
        index: {type: integer}
        time: {type: string, format: date-time, description: The backup has every change that was saved before this.}
        pieces: {type: integer, description: They are numbered from 0.}
    BackupPiece:
      type: object
      required: [bytes]
      properties:
        bytes: {type: string, description: In Base64.}
    ChangesRequest:
      type: object
      required: [request_id]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        dry_run: {type: boolean}
        principals: {type: array, items: {$ref: "#/components/schemas/PrincipalSpec"}}
        devices: {type: array, items: {$ref: "#/components/schemas/DeviceSpec"}}
        roles: {type: array, items: {$ref: "#/components/schemas/RoleSpec"}}
        grants: {type: array, items: {$ref: "#/components/schemas/GrantSpec"}}
        remove: {$ref: "#/components/schemas/Removals"}
        prune:
          type: array
          description: Lists that are complete in this request. What they lack is removed.
          items: {type: string, enum: [principals, devices, roles, grants, platforms, upstreams]}
        confirm_prune: {type: boolean, description: Needed for a prune of more than ten records and a tenth of their list.}
        skipped_devices: {type: array, items: {type: string}, description: Names that a prune leaves alone and warns of.}
        new_device_secret: {type: string, description: The secret of each new device that is given none.}
        platforms: {type: array, items: {$ref: "#/components/schemas/PlatformSpec"}}
        upstreams: {type: array, items: {$ref: "#/components/schemas/UpstreamSpec"}}
    PrincipalSpec:
      type: object
      description: Secrets that are left out stay as they are.
      required: [name, kind]
      properties:
        name: {type: string}
        kind: {type: string, enum: [engineer, job, service]}
        groups: {type: array, items: {type: string}}
        admin: {type: boolean}
        password_hash: {type: string, description: Argon2id in PHC form.}
        totp_secret: {type: string, description: Base32.}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        admin_rights: {type: array, items: {type: string, enum: [read, revoke, unlock, invite, inventory, sync, extend]}}
        invite_groups: {type: array, items: {type: string}, description: It may invite engineers who have the grants of these groups.}
        sync_groups: {type: array, items: {type: string}}
        sso: {$ref: "#/components/schemas/Identity"}
        synced: {$ref: "#/components/schemas/Keeper"}
        aliases: {type: array, items: {type: string}, description: "Other names that an upstream takes for the same person. If it is left out, they stay."}
        emergency_keys: {type: array, items: {type: string}, description: "OpenSSH public keys, as in authorized_keys. If it is left out, they stay."}
        from_addresses: {type: array, items: {type: string}, description: "The networks that a job's keys or a service's passwords work from."}
    Identity:
      type: object
      description: Who the engineer is at the provider. An empty one removes it.
      properties:
        issuer: {type: string}
        subject: {type: string}
    Keeper:
      type: object
      description: The job whose sync keeps the engineer. An empty one takes the engineer back.
      properties:
        by: {type: string}
        id: {type: string}
    Key:
      type: object
      required: [id, hash]
      properties:
        id: {type: string}
        hash: {type: string, description: The key's SHA-256 in hexadecimal.}
        expires: {type: string, format: date-time, description: "A service's password needs it. It cannot change, and may be left out once it is stored."}
    DeviceSpec:
      type: object
      required: [name, address]
      properties:
        name: {type: string}
        address: {type: string, description: An IPv4 or IPv6 address or prefix.}
        platform: {type: string, description: "The name of a shipped platform, such as ios, or of one of your own."}
        region: {type: string}
        groups: {type: array, items: {type: string}}
        secret: {type: string, description: "If it is left out, the device keeps its secrets."}
        second_secret: {type: string}
        require_message_authenticator: {type: boolean, default: true}
        disconnect_port: {type: integer}
        change_secret_by: {type: string, format: date, description: From this day (UTC) the reply warns. Not stored.}
        no_fallback: {type: boolean, default: false, description: The device runs no command that a server has not permitted. A server that cannot decide then answers ERROR.}
        other_addresses: {type: array, items: {type: string}, description: Up to 7 more addresses of the same single device.}
        merge: {type: boolean, default: false, description: "Fields that are left out keep their stored values. Only then may platform and region be left out."}
        keep_groups: {type: array, items: {type: string, enum: [role, site, other]}, description: "In a merge, the stored groups that stay: role-*, site-*, or the rest."}
        upstream: {type: string, description: The upstream that judges its plain login names. Only an admin may give one.}
        keep_short_secret: {type: boolean, default: false, description: Takes secrets that are shorter than shortest_device_secret. Not stored.}
    UpstreamSpec:
      type: object
      description: The TACACS+ server that some devices used before. docs/upstreams.md explains each field.
      required: [name, servers]
      properties:
        name: {type: string}
        servers: {type: array, items: {type: string}}
        secret: {type: string, description: "If it is left out, the upstream keeps its secret."}
        proxy_protocol: {type: boolean, default: false}
        source_addresses: {type: array, items: {type: string}}
    RoleSpec:
      type: object
      required: [name, privilege, rules]
      properties:
        name: {type: string}
        privilege: {type: integer, minimum: 0, maximum: 15}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        attributes: {type: array, items: {$ref: "#/components/schemas/Attributes"}}
        verbatim: {type: boolean, default: false, description: "The rules see the whole line as it was sent, and tell capitals apart."}
    Attributes:
      type: object
      description: What a role adds to the replies of one platform.
      required: [platform]
      properties:
        platform: {type: string}
        tacacs: {type: array, items: {type: string}}
        radius: {type: array, items: {$ref: "#/components/schemas/Radius"}}
    PlatformSpec:
      type: object
      description: A family of devices. It needs line and grammar, or else like. docs/platforms.md explains each field.
      required: [name]
      properties:
        name: {type: string}
        like: {type: string, description: A shipped platform that gives the fields which are left out.}
        title: {type: string}
        known: {type: string, enum: [untried, recalled, documented, observed, tested]}
        notes: {type: string}
        line: {type: string, enum: [own_port, shared, unasked]}
        looks_up_before_login: {type: boolean}
        checks_are_advice: {type: boolean}
        longest_user_name: {type: integer, minimum: 16, maximum: 255}
        numbered_names: {type: string, enum: [plus, dot]}
        services: {type: array, items: {type: string}}
        start_commands: {type: array, items: {type: string}}
        stop_commands: {type: array, items: {type: string}}
        password_in_start: {type: boolean}
        terminal_in_records: {type: boolean}
        grammar: {$ref: "#/components/schemas/Grammar"}
        replies: {type: array, items: {$ref: "#/components/schemas/Reply"}}
        junos_patterns: {type: boolean}
        netconf_at_full_privilege: {type: boolean}
        lowest_privilege: {type: integer, minimum: 0, maximum: 15}
    Grammar:
      type: object
      properties:
        traits: {type: array, items: {type: string, enum: [endless_patterns, chains, redirects, unix_pipes, argument_lists]}}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        writers: {type: array, items: {type: string}}
        programs: {type: array, items: {type: string}}
    Filter:
      type: object
      required: [name]
      properties:
        name: {type: string}
        exact: {type: boolean, description: It cannot be shortened.}
        arguments: {type: string, description: An RE2 pattern of all that may follow it.}
    Reply:
      type: object
      properties:
        privilege: {type: string, description: "A level, or a range such as 0-14. By default, every level."}
        tacacs: {type: array, items: {type: string}}
        radius: {type: array, items: {$ref: "#/components/schemas/Radius"}}
    Radius:
      type: object
      description: A RADIUS attribute, with either text or number.
      required: [type]
      properties:
        vendor: {type: integer}
        type: {type: integer}
        text: {type: string}
        number: {type: string}
    Rule:
      type: object
      description: An RE2 pattern under exactly one of the three. One that would be too large to run is refused.
      properties:
        permit: {type: string}
        deny: {type: string}
        deny_always: {type: string, description: A denial that no other role's permit overrides. Such rules are stored first.}
    GrantSpec:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        principal_groups: {type: array, items: {type: string}}
        device_groups: {type: array, items: {type: string}}
        role: {type: string}
        principals: {type: array, items: {type: string}}
        devices: {type: array, items: {type: string}}
        all_device_groups: {type: array, items: {type: string}}
        from_addresses: {type: array, items: {type: string}}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        on_request: {$ref: "#/components/schemas/OnRequestSpec"}
        emergency: {type: boolean, description: "An emergency sign-in has this grant, and an ordinary one does not."}
    OnRequestSpec:
      type: object
      required: [longest]
      properties:
        approvers: {type: array, items: {type: string}}
        approver_groups: {type: array, items: {type: string}}
        longest: {type: string, description: Such as 4h.}
    RoleRequest:
      type: object
      required: [request_id, role, devices, duration, reason]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        role: {type: string}
        devices: {type: array, items: {type: string}}
        duration: {type: string, description: Such as 4h.}
        reason: {type: string}
    DecisionRequest:
      type: object
      required: [request_id, id]
      properties:
        request_id: {type: string, description: "Random, and the same in each retry."}
        id: {type: string, description: That of the request to decide.}
    RequestsReply:
      type: object
      required: [requests]
      properties:
        requests: {type: array, items: {$ref: "#/components/schemas/Requested"}}
    Requested:
      type: object
      required: [id, state, user, role, devices, duration, reason, grant, requested_at, you_may_approve]
      properties:
        id: {type: string}
        state: {type: string, enum: [pending, approved, suspended, denied, ended, lapsed, expired]}
        user: {type: string}
        role: {type: string}
        devices: {type: array, items: {type: string}}
        duration: {type: string}
        reason: {type: string}
        grant: {type: string}
        requested_at: {type: string, format: date-time}
        decided_by: {type: string}
        until: {type: string, format: date-time}
        you_may_approve: {type: boolean}
    Removals:
      type: object
      properties:
        principals: {type: array, items: {type: string}}
        devices: {type: array, items: {type: string}}
        roles: {type: array, items: {type: string}}
        grants: {type: array, items: {type: string}}
        platforms: {type: array, items: {type: string}}
        upstreams: {type: array, items: {type: string}}
    ChangeReply:
      type: object
      required: [outcome]
      properties:
        outcome: {type: string, enum: [saved, checked, local]}
        index: {type: integer, description: Where in the directory it took effect.}
        diff: {$ref: "#/components/schemas/Diff"}
        detail: {type: string, description: "For a saved unlock, the regions that did not answer and may have a local lock."}
        region: {type: string, description: The one that enforces a local lock.}
        members: {type: array, description: The ids of the subjects in the groups that were named., items: {type: string}}
        replay: {$ref: "#/components/schemas/Replay"}
    Replay:
      type: object
      required: [concerns_nobody, judged, unjudged, newly_denied, newly_permitted, denials, permits, privileges, unanswered]
      properties:
        concerns_nobody: {type: boolean, description: "The change touches nobody's rights, so no record was read."}
        judged: {type: integer, description: "A number of records. With none, nothing is known."}
        unjudged: {type: object, description: "How many other records, by the reason: masked, unknown_user_or_device, device_never_asks or depends_on_time_or_login.", additionalProperties: {type: integer}}
        oldest: {type: string, description: About the time of the first record that was read.}
        newly_denied: {type: integer}
        newly_permitted: {type: integer}
        denials: {type: array, description: The commonest thousand groups., items: {$ref: "#/components/schemas/Changed"}}
        permits: {type: array, items: {$ref: "#/components/schemas/Changed"}}
        privileges: {type: array, items: {$ref: "#/components/schemas/NewPrivilege"}}
        unanswered: {type: array, description: Regions whose records may be missing., items: {type: string}}
    Changed:
      type: object
      required: [user, role, command, count, example, device]
      properties:
        user: {type: string}
        role: {type: string, description: "The one that permits these commands, before or after."}
        command: {type: string, description: With a star for each word that has a digit.}
        count: {type: integer}
        example: {type: string}
        device: {type: string, description: That of the example.}
    NewPrivilege:
      type: object
      required: [user, before, after, device]
      properties:
        user: {type: string}
        before: {type: integer}
        after: {type: integer}
        device: {type: string}
    LocalLocksReply:
      type: object
      required: [locks, unanswered]
      properties:
        locks: {type: array, items: {$ref: "#/components/schemas/LocalLockRow"}}
        unanswered: {type: array, description: Regions that may have others., items: {type: string}}
    LocalLockRow:
      type: object
      required: [lock, region, subject, sign_in, at, state]
      properties:
        lock: {type: integer, description: What an unlock names to lift it.}
        region: {type: string}
        subject: {type: string}
        sign_in: {type: string, description: Its author's.}
        at: {type: string, format: date-time}
        state: {type: string, enum: [pending, held], description: "Whether it is to be saved or stays local, by the marks that this server has."}
    Diff:
      type: object
      required: [added, changed, removed, unchanged, entries]
      properties:
        added: {type: integer}
        changed: {type: integer}
        removed: {type: integer}
        unchanged: {type: integer}
        entries: {type: array, description: One for each record that differs., items: {$ref: "#/components/schemas/Entry"}}
        warnings: {type: array, description: For people. Records that may not do what was meant., items: {type: string}}
        revoked: {type: array, description: "The ids of the principals, keys and devices that the change revokes.", items: {type: string}}
    Entry:
      type: object
      required: [action, kind, name, fields]
      properties:
        action: {type: string, enum: [add, change, remove]}
        kind: {type: string, enum: [principal, device, role, grant, platform, upstream, request]}
        name: {type: string}
        fields: {type: array, items: {type: string}}
        before: {$ref: "#/components/schemas/Values"}
        after: {$ref: "#/components/schemas/Values"}
    Values:
      type: object
      description: A record's changed fields, or all of them if it is added or removed. Any other field is text, and a secret reads [withheld].
      properties:
        admin: {type: boolean}
        admin_rights: {type: array, items: {type: string}}
        invite_groups: {type: array, items: {type: string}}
        sync_groups: {type: array, items: {type: string}}
        aliases: {type: array, items: {type: string}}
        emergency_keys: {type: array, items: {type: string}}
        sso: {type: object, properties: {issuer: {type: string}, subject: {type: string}}}
        synced: {type: object, properties: {by: {type: string}, id: {type: string}}}
        groups: {type: array, items: {type: string}}
        keys: {type: array, items: {type: string}, description: Their ids.}
        require_message_authenticator: {type: boolean}
        disconnect_port: {type: integer}
        no_fallback: {type: boolean}
        servers: {type: array, items: {type: string}}
        proxy_protocol: {type: boolean}
        source_addresses: {type: array, items: {type: string}}
        other_addresses: {type: array, items: {type: string}}
        privilege: {type: integer}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        principal_groups: {type: array, items: {type: string}}
        device_groups: {type: array, items: {type: string}}
        principals: {type: array, items: {type: string}}
        devices: {type: array, items: {type: string}}
        all_device_groups: {type: array, items: {type: string}}
        from_addresses: {type: array, items: {type: string}}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        on_request: {$ref: "#/components/schemas/OnRequestSpec"}
        emergency: {type: boolean, description: "An emergency sign-in has this grant, and an ordinary one does not."}
        attributes: {type: array, items: {$ref: "#/components/schemas/Attributes"}}
        looks_up_before_login: {type: boolean}
        checks_are_advice: {type: boolean}
        longest_user_name: {type: integer}
        services: {type: array, items: {type: string}}
        start_commands: {type: array, items: {type: string}}
        stop_commands: {type: array, items: {type: string}}
        password_in_start: {type: boolean}
        terminal_in_records: {type: boolean}
        grammar: {$ref: "#/components/schemas/Grammar"}
        replies: {type: array, items: {$ref: "#/components/schemas/Reply"}}
        junos_patterns: {type: boolean}
        netconf_at_full_privilege: {type: boolean}
        lowest_privilege: {type: integer}
      additionalProperties: {type: string}
    LocksReply:
      type: object
      required: [locks]
      properties:
        locks: {type: array, items: {$ref: "#/components/schemas/Lock"}}
    Lock:
      type: object
      required: [index, cause]
      properties:
        index: {type: integer, description: "What an unlock names. For a wrong-code lock it is a number above every mark index."}
        cause: {type: string, pattern: "^(operator|wrong-codes|local:.+)$", description: "A local lock names its region, and is listed if that region answers."}
    ListReply:
      type: object
      required: [records, index, state]
      properties:
        records: {type: array, description: In order of name., items: {type: object}}
        next: {type: string, description: Present if there are more.}
        index: {type: integer, description: The mark index of the server that answers.}
        state: {type: string, enum: [current, behind, cut, unsure, stale], description: "Unless it is current, later changes may be missing. A server that is behind enforces changes that it is still fetching."}
        snapshot: {type: string, description: Present if one was asked for.}
        total: {type: integer, description: "On the first page of access, the rows of all its pages."}
        missing: {type: string, description: "For people. Present if the page lacks the locks for wrong codes, which need a directory majority."}
    PrincipalPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/ListedPrincipal"}}}
    DevicePage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/ListedDevice"}}}
    RolePage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/RoleSpec"}}}
    GrantPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/GrantSpec"}}}
    PlatformPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/ListedPlatform"}}}
    UpstreamPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/UpstreamSpec"}}}
    LockedPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/Locked"}}}
    AccessPage:
      allOf:
        - {$ref: "#/components/schemas/ListReply"}
        - properties: {records: {type: array, items: {$ref: "#/components/schemas/Access"}}}
    ListedPrincipal:
      allOf:
        - {$ref: "#/components/schemas/PrincipalSpec"}
        - properties: {status: {$ref: "#/components/schemas/Status"}}
    ListedDevice:
      allOf:
        - {$ref: "#/components/schemas/DeviceSpec"}
        - properties: {status: {$ref: "#/components/schemas/Status"}}
    ListedPlatform:
      allOf:
        - {$ref: "#/components/schemas/PlatformSpec"}
        - properties: {status: {$ref: "#/components/schemas/Status"}}
    Status:
      type: object
      description: The one field of a listed record that a change does not take.
      properties:
        locked: {type: boolean, description: "By an operator, everywhere or in the region that answers. Only /v1/locked and /v1/locks show a lock for wrong codes."}
        enrolled: {type: boolean, description: "Whether an engineer has a password and a code secret, or a job has been given a key."}
        keys: {type: array, items: {type: string}, description: The ids of a job's keys that are not revoked.}
        rotating: {type: boolean, description: Whether a device has a second secret.}
        shipped: {type: boolean, description: Whether a platform comes with the release.}
    Locked:
      type: object
      required: [name, locks]
      properties:
        name: {type: string, description: "The subject's id, such as principal:alice."}
        locks: {type: array, items: {$ref: "#/components/schemas/Lock"}}
    Access:
      type: object
      required: [name, roles, grants, status]
      properties:
        name: {type: string, description: "A device's, or if a device was asked about, a principal's."}
        privilege: {type: integer, description: "Absent only with at, where every role had to be requested."}
        roles: {type: array, items: {type: string}}
        grants: {type: array, items: {type: string}}
        requestable: {type: array, items: {type: string}, description: "With at, the roles that could be requested."}
        status: {$ref: "#/components/schemas/Status"}
    WhoamiReply:
      type: object
      required: [name, kind, groups, admin, admin_rights, invite_groups, sign_in, expires_at, grants]
      properties:
        name: {type: string}
        kind: {type: string, enum: [engineer, job]}
        groups: {type: array, items: {type: string}}
        admin: {type: boolean}
        admin_rights: {type: array, items: {type: string}}
        invite_groups: {type: array, items: {type: string}}
        sign_in: {type: string, description: An id.}
        key: {type: string, description: "For a job, the id of the key that it signed in with."}
        expires_at: {type: string, format: date-time}
        grants: {type: array, description: Those that cover the caller., items: {$ref: "#/components/schemas/GrantSpec"}}
        index: {type: integer, description: The mark index of the server that answered.}
        state: {type: string, description: "That server's state. Unless it is current, changes after the index are missing."}
    LoginsReply:
      type: object
      required: [logins, bars, unanswered]
      properties:
        logins: {type: array, items: {$ref: "#/components/schemas/Login"}}
        bars:
          type: array
          description: The lines of those unnamed entries that are barred.
          items: {$ref: "#/components/schemas/LineSpec"}
        unanswered:
          type: array
          description: Regions with a shard that did not answer. Later pages leave that shard out.
          items: {type: string}
        next: {type: string, description: "Present if there may be more, even on an empty page."}
        unnamed:
          type: array
          description: Shells that may be open, whose logins are no longer known.
          items: {$ref: "#/components/schemas/Unnamed"}
        lost:
          type: array
          description: Regions that were called lost before they had handed their logins over. Those logins may be missing.
          items: {type: string}
    Unnamed:
      type: object
      required: [line, region, state]
      properties:
        line: {$ref: "#/components/schemas/LineSpec"}
        region: {type: string}
        state: {type: string, enum: [open, barred, unstoppable]}
        shells: {type: integer, description: "How many may be open on the line, if it is a single one."}
        address: {type: string, description: Of the box to check before the line is closed.}
        former_address: {type: string, description: Present if the line is from before its record left this other address.}
        present_device: {type: string, description: Present if the line's box has another record by now.}
        stops_a_close: {type: boolean, description: Present if its plain name cannot be brought back while it is listed.}
    Login:
      type: object
      required: [line, region, state, opened_at, expires_at, token, sign_in, disconnect]
      properties:
        line: {$ref: "#/components/schemas/LineSpec"}
        region: {type: string}
        state: {type: string, enum: [live, expired, barred, revoked, unstoppable]}
        opened_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
        token: {type: string, description: An id.}
        sign_in: {type: string, description: An id.}
        key: {type: string, description: "An id, for a job."}
        disconnect: {type: boolean, description: Whether a revocation sends its device a Disconnect-Request.}
        shells: {type: integer, description: How many may be open on the whole line.}
        address: {type: string, description: Of the box to check before the line is closed.}
        former_address: {type: string, description: Present if the line is from before its record left this other address.}
        present_device: {type: string, description: Present if the line's box has another record by now.}
        stops_a_close: {type: boolean, description: Present if its plain name cannot be brought back while it is listed.}
    LineSpec:
      type: object
      description: A field that the device does not keep stable is absent.
      required: [device, user, protocol]
      properties:
        device: {type: string}
        user: {type: string, description: "The principal, or * for a record that stands for anybody's shells."}
        protocol: {type: string, enum: [tacacs, radius, any], description: With any it stands for every line of the user on the device.}
        remote_address: {type: string}
        port: {type: string}
        login_name: {type: string, description: "Present unless it is the plain name, as with alice+k7m2q9xd."}
        box: {type: string, description: "The device's own address, if its record is a network."}
        seen: {type: string, description: "Names the state that was listed. Send it back unchanged, and a close ends nothing newer."}
    CloseRequest:
      type: object
      required: [line]
      properties:
        line: {$ref: "#/components/schemas/LineSpec"}
        reason: {type: string}
    ExplainRequest:
      type: object
      required: [user, device, command]
      properties:
        user: {type: string}
        device: {type: string}
        command: {type: string}
        arguments: {type: array, items: {type: string}, description: "The command again, as a program and its arguments. On Linux these are judged in its place."}
        at: {type: string, format: date-time}
        from_address: {type: string, description: Where the user comes from.}
        emergency: {type: boolean, description: Judge for an emergency sign-in.}
    ExplainReply:
      type: object
      required: [permit, grants, notes]
      properties:
        permit: {type: boolean}
        role: {type: string, description: Absent if the user has none on the device.}
        grants: {type: array, items: {type: string}}
        rule: {type: integer, description: From 1. Absent if none matched.}
        pattern: {type: string}
        part: {type: string, description: What the rule was matched against. Absent if no rule could permit the command.}
        notes: {type: array, description: "For people: locks, and devices that never ask.", items: {type: string}}
        unsent: {type: boolean, description: "True if the rule permits the command, but Junos cannot be told so and will deny it."}
    AuditRecord:
      type: object
      description: As the audit files have it. The other fields depend on the event.
      required: [v, time, server, event, run, seq]
      properties:
        v: {type: integer}
        time: {type: string, format: date-time}
      additionalProperties: {type: string}
    AuditReply:
      type: object
      required: [records, unanswered]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
        unanswered: {type: array, items: {type: string}, description: "Regions whose records are missing, in whole or in part."}
        gaps:
          type: array
          description: On the first page, the periods of which a region has lost records. That region is also unanswered.
          items: {$ref: "#/components/schemas/Gap"}
        next: {type: string, description: "Present if there may be more, even on an empty page."}
        reached: {type: string, format: date-time, description: "With next, the time that the search has come to."}
    Gap:
      type: object
      required: [region, until]
      properties:
        region: {type: string}
        since: {type: string, format: date-time, description: Absent if it is not known when the period began.}
        until: {type: string, format: date-time}
    StatusReply:
      type: object
      required: [state, mark_index, confirmation_age_ms]
      properties:
        state: {type: string, enum: [current, cut, unsure, stale]}
        mark_index: {type: integer}
        confirmation_age_ms: {type: integer, description: The ceiling while this server knows of no confirmation.}
        audit_room: {type: string, enum: [ok, low, full], description: "The room on the region's audit disks. When it is full, new sign-ins, mints and changes are refused."}
        region: {type: string}
    ClusterReply:
      type: object
      required: [seen_from, regions]
      properties:
        seen_from: {type: string}
        regions: {type: array, items: {$ref: "#/components/schemas/Region"}}
        level: {$ref: "#/components/schemas/LevelReply"}
        audit_shortages: {type: array, items: {$ref: "#/components/schemas/Shortage"}}
        can_save: {type: boolean, description: Whether a revocation could be saved through the server that answers.}
        uneven_settings: {type: array, items: {type: string}, description: A sentence for each lifetime or ceiling on which processes differ. Absent if there is none.}
        short_secrets: {type: integer, description: How many devices have a secret below shortest_device_secret. Only if it was asked for.}
        expiring: {type: array, items: {$ref: "#/components/schemas/Expiry"}, description: "Keys and passwords that expire within 21 days. Only beside short_secrets, and for the right read."}
    Expiry:
      type: object
      required: [key, at]
      properties:
        key: {type: string}
        at: {type: string, format: date-time}
    Shortage:
      type: object
      required: [where, room]
      properties:
        where: {type: string, description: "A store member, or the region of the server that answers."}
        room: {type: string, enum: [low, full]}
    Region:
      type: object
      required: [name, state, processes]
      properties:
        name: {type: string}
        state: {type: string, enum: [current, cut, stale, unreachable]}
        mark_index: {type: integer}
        confirmation_age_ms: {type: integer, description: Absent if the region is unreachable or was never confirmed.}
        ceiling_left_ms: {type: integer, description: "For an unreachable region, an estimate from when the directory last heard from it."}
        processes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        local_locks: {type: integer, description: "How many stand in the region, if any."}
        growth: {$ref: "#/components/schemas/GrowthReply", description: Present while devices are moving to added shards.}
        drain: {$ref: "#/components/schemas/DrainReply", description: Present unless the region is home to all of its devices.}
    Node:
      type: object
      required: [id, role, state]
      properties:
        id: {type: string}
        role: {type: string, enum: [directory, store, server]}
        state: {type: string, enum: [leader, follower, waiting, unreachable, current, cut, unsure, stale]}
        mark_index: {type: integer}
        waiting_for: {type: string}
        trouble: {type: string, description: "What is wrong with a process that answers, in words."}
        release: {type: string, description: "Such as 0.3.0. During an upgrade it may be '0.2.0 or later'."}
        slowest_sync_ms: {type: integer, description: Of a member's writes to its log in the last 5 s.}
        copies: {$ref: "#/components/schemas/Copies"}
        exports: {type: array, items: {$ref: "#/components/schemas/Export"}}
        warnings:
          type: array
          items: {type: string}
          description: "What the process still works in spite of: names that do not resolve, or a certificate that expires within 21 days."
    Copies:
      type: object
      description: A store member's copies of the audit log.
      required: [owed, refilling]
      properties:
        owed: {type: integer, description: The records that no other member holds.}
        refilling: {type: boolean}
    Export:
      type: object
      required: [sink, lag_ms]
      properties:
        sink: {type: string, enum: [kafka, syslog_tls]}
        lag_ms: {type: integer, description: The age of the oldest record that the sink has not confirmed.}
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code: {type: string, description: Stable. docs/api.md lists the codes.}
        detail: {type: string}
        outcome: {type: string, enum: [refused, unknown]}
        errors: {type: array, items: {$ref: "#/components/schemas/Flaw"}}
        cut: {type: boolean, description: "The server is cut off, and the key, device, grant or unlock that it lacks may be newer than the cut."}
        device_region: {type: string, description: "On a mint, the other region that serves the device and has not answered. Try its servers, and then ask for a stand-in."}
    Flaw:
      type: object
      required: [pointer, detail]
      properties:
        pointer: {type: string, description: "Into the request, such as /devices/3."}
        detail: {type: string}
