//! Handing back the values that an instance has taken from a sequence and not given.

use conclave_execute::activity::surplus_of;
use conclave_execute::sequence::surplus::{read_end, shorten_run};
use conclave_routing::Router;
use conclave_session::{
    Client, CopyInput, Disconnected, Request, Response, Session, Settings, TransactionStatus, User,
};
use conclave_simulator::simulate;
use conclave_transaction::testing;
use futures::future::BoxFuture;

struct Silent;

impl Client for Silent {
    fn send(&mut self, response: Response<'_>) {
        if let Response::Error(error) = response {
            panic!("{error}");
        }
    }

    fn ready(&mut self, _: TransactionStatus) {}

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        Box::pin(std::future::ready(Ok(())))
    }

    fn has_gone(&mut self) -> bool {
        false
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        unreachable!("nothing is copied")
    }
}

/// A reader is held up between the two steps. Meanwhile the sequence is set back by its row, and gives the dropped values.
#[test]
fn a_row_that_has_come_to_the_same_end_again_does_not_go_back() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings = Settings { replay_bytes: 0, ..Settings::default() };
            conclave_session::start(runtime, Router::small(&database), settings)
        };
        let settings = conclave_transaction::Settings::small();
        let cluster = testing::start(&world, 1, settings, open).await;
        let engine = cluster.next_life(1).await.layers.for_role(None);
        let user = User { name: "conclave".into(), is_administrator: true };
        let mut session = Session::new(user, "conclave", &[]).unwrap();
        let mut run = async |text: &str| {
            let mut requests = [Request::Query(text.to_owned().into())].into_iter().collect();
            session.run(Some(&engine), &mut requests, &mut Silent).await.unwrap();
        };
        run("CREATE SEQUENCE s").await;
        run("SELECT nextval('s') FROM generate_series(1, 10)").await;
        let catalog = engine.current_catalog().await.ok().unwrap();
        let sequence = catalog.sequences().next().unwrap();
        let last = async || read_end(&engine, sequence).await.ok().flatten().unwrap();
        let end = last().await;
        assert_eq!((end.last, surplus_of(&engine, end).await), (15, Some(10)));

        for text in ["BEGIN", "SELECT 1", "SELECT setval('s', 14)", "SELECT nextval('s')"] {
            run(text).await;
        }
        assert_eq!(last().await.last, 15);
        drop(shorten_run(&engine, sequence, Some((end.last, end.turns)), 10).await);
        assert_eq!(last().await.last, 15, "15 will be given twice");
    });
}
