// The parts of the API's answers that the page uses. docs/openapi.yaml describes them.

export interface Entry {
  kind: "received" | "sent" | "outcome" | "cancel" | "read" | "again" | "gap";
  id: string;
  with: string;
  body?: string;
  at?: string;
  key?: string;
  urgent?: boolean;
  unread?: boolean;
  delay_s?: number;
  age_is?: Accuracy;
  recovered?: boolean;
  type?: string;
  reply_to?: string;
  ask?: string[];
  person?: string;
  ids?: string[];
  cancelled?: boolean; // set by the page, from a later entry
  state?: "delivered" | "failed";
  reason?: "expired" | "unconfirmed" | "unknown";
  no_such_person?: boolean;
  served_by?: string;
  role?: string;
}

export interface ConversationPage {
  kept: boolean;
  partial?: boolean;
  afresh: boolean;
  entries: Entry[];
  more: boolean;
  cursor: string;
  inbox_cursor: string;
  unread: number;
  full: boolean;
  drops_soon?: boolean;
  urgent_waiting?: Entry[];
  muted?: string[];
  trouble: string;
}

export interface Link {
  name: string;
  address: string;
  up: boolean;
  delay_ms: number;
  loss: number;
  queued: number;
  trouble: string;
  down: string;
}

export interface Status {
  name: string;
  network: string;
  version: string;
  uptime_s: number;
  cut_off_s: number;
  cut_off_earlier?: boolean;
  friends: Link[];
  warnings: { code: string; text: string }[];
  backups?: { at: string; by: string; from: string; friends: number }[];
  mail: {
    closed?: { behind: boolean; half_open?: boolean; cloned: boolean; waiting_for: { name: string; silent_s: number }[] };
    held_up?: { from: string; waited_s: number; cause: string }[];
    keepers: string[];
    pending: number;
    unconfirmed: number;
    oldest_s: number;
    oldest_is?: Accuracy;
    unread: number;
    received: number;
  };
}

export interface Me {
  node: string;
  network: string;
  linked: boolean;
  partial?: boolean;
  person?: { name: string; id: string; unread: number; inbox_used: number; pending: number; unconfirmed: number; oldest_s: number };
}

/** It is absent if an age is right. */
export type Accuracy = "at_least" | "estimated";

export interface Waiting {
  id: string;
  to: string;
  state: string;
  age_s: number;
  age_is?: Accuracy;
  left_s?: number;
  never_left?: boolean;
  waiting_for: string;
  to_role?: boolean;
  barred?: string;
  couriers?: string[];
  no_courier?: string;
}

export interface Recipient {
  barred?: string;
  id?: string;
  to: string;
  state: string;
  reason?: Entry["reason"];
  refusal?: string;
  answer?: string;
  wrote_since?: boolean;
  last_word?: string;
  reached?: boolean;
  asking?: boolean;
}

export interface Alert {
  id: string;
  body: string;
  urgent: boolean;
  at: string;
  cancelled: boolean;
  unsent: number;
  pending: number;
  delivered: number;
  failed: number;
  until: string;
  type?: string;
  reply_to?: string;
  ask?: string[];
  roll_call?: string;
  lost?: number;
  answers?: Record<string, number>;
  unanswered?: number;
  unreached?: number;
  recipients?: Recipient[];
}

export interface Split {
  barred?: string;
  members?: string[];
  shares: { friend: string; share: number }[];
}

export interface Bulletin {
  id: string;
  from: string;
  body: string;
  age_s: number;
  age_is?: Accuracy;
  left_s: number;
}

export interface BulletinPage {
  bulletins: Bulletin[];
  cursor: string;
  in_force: string[];
  may_send: boolean;
}

export interface Code {
  name: string;
  network: string;
  line: string;
  rows: string[];
}

export interface Invitation {
  name: string;
  state: string;
  text: string;
  left_s: number;
}
