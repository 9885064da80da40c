//! Runs each task in the span that spawned it, so that every log line names its process.

use std::cell::RefCell;
use std::collections::HashMap;

use tokio::runtime::Builder;
use tokio::task::Id;
use tracing::Span;
use tracing::span::EnteredSpan;

thread_local! {
    static TASK_SPANS: RefCell<HashMap<Id, Span>> = RefCell::default();
    static ENTERED_SPAN: RefCell<Option<EnteredSpan>> = const { RefCell::new(None) };
}

/// Does nothing unless logs are written.
pub fn inherit_spans(builder: &mut Builder) -> &mut Builder {
    if !tracing::dispatcher::has_been_set() {
        return builder;
    }
    builder
        .on_task_spawn(|task| {
            drop(TASK_SPANS.with_borrow_mut(|it| it.insert(task.id(), Span::current())))
        })
        .on_task_terminate(|task| drop(TASK_SPANS.with_borrow_mut(|it| it.remove(&task.id()))))
        .on_before_task_poll(|task| {
            let span = TASK_SPANS.with_borrow(|it| it.get(&task.id()).cloned());
            ENTERED_SPAN.set(span.map(Span::entered));
        })
        .on_after_task_poll(|_| ENTERED_SPAN.set(None))
}
