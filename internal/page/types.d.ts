// The parts of the API's answers that the page uses. docs/openapi.yaml describes them.

export interface Entry {
  kind: "received" | "sent" | "outcome" | "cancel" | "read" | "gap";
  id: string;
  with: string;
  body?: string;
  at?: string;
  key?: string;
  urgent?: boolean;
  cancelled?: boolean; // set by the page, from a later entry
  state?: "delivered" | "failed";
  reason?: "expired" | "unconfirmed" | "unknown";
}

export interface ConversationPage {
  kept: boolean;
  afresh: boolean;
  entries: Entry[];
  more: boolean;
  cursor: string;
  inbox_cursor: string;
  unread: number;
  full: boolean;
  trouble: string;
}

export interface Link {
  name: string;
  address: string;
  up: boolean;
  delay_ms: number;
  loss: number;
  queued: number;
}

export interface Status {
  name: string;
  network: string;
  uptime_s: number;
  friends: Link[];
  warnings: { code: string; text: string }[];
  mail: {
    closed?: { behind: boolean; waiting_for: { name: string; silent_s: number }[] };
    keepers: string[];
    pending: number;
    unread: number;
  };
}

export interface OutboxPage {
  messages: { to: string; waiting_for: string }[];
}

export interface Split {
  shares: { friend: string; share: number }[];
}
