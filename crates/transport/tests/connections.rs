//! Handshakes and frames over real sockets.

use conclave_runtime::Runtime;
use conclave_transport::{
    Connection, Credentials, Error, Lobby, Outbox, Permit, Purpose, Refusal, Tls, accept, connect,
};
use conclave_types::ClusterId;
use futures::FutureExt;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

type Outcome = Result<Connection, Error>;

fn plain() -> Credentials {
    Credentials::new(ClusterId(1), [1; 32])
}

/// An authority's certificate, then a certificate that it signed and its key.
fn certificates() -> [String; 3] {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let leaf = CertificateParams::new([Tls::PEER_NAME.into()]).unwrap().signed_by(&key, &authority);
    [authority.pem(), leaf.unwrap().pem(), key.serialize_pem()]
}

fn encrypted([authority, certificate, key]: [String; 3]) -> Credentials {
    plain().with_tls(Tls::from_pem(authority.as_ref(), certificate.as_ref(), key.as_ref()).unwrap())
}

async fn meet(
    runtime: &Runtime,
    caller: &Credentials,
    callee: &Credentials,
    purpose: Purpose,
) -> (Outcome, Outcome) {
    let listener = runtime.listen("127.0.0.1:0").unwrap();
    let accepting =
        async { accept(runtime, callee, listener.accept().await.unwrap().0, Purpose::Mesh).await };
    tokio::join!(connect(runtime, caller, listener.address(), purpose), accepting)
}

#[test]
fn frames_of_many_senders_arrive_whole_and_in_order() {
    Runtime::run(4, |runtime| async move {
        for credentials in [plain(), encrypted(certificates())] {
            let (caller, callee) = meet(&runtime, &credentials, &credentials, Purpose::Mesh).await;
            let (writer, mut reader) = (caller.unwrap().writer, callee.unwrap().reader);
            let filler = |sequence: usize| vec![sequence as u8; sequence.pow(3) % 100_000];
            let outbox = Outbox::default();
            for sender in 0..4_usize {
                let outbox = outbox.clone();
                runtime.spawn(async move {
                    for sequence in 0..200 {
                        outbox.room().await;
                        outbox.send(&(sender, filler(sequence)));
                    }
                });
            }
            let receiving = async {
                let mut next = [0; 4];
                while next != [200; 4] {
                    let (sender, bytes): (usize, Vec<u8>) = reader.receive().await.unwrap();
                    assert!(bytes == filler(next[sender]));
                    next[sender] += 1;
                }
                outbox.close();
            };
            tokio::join!(outbox.run(writer), receiving).0.unwrap();
        }
    })
    .unwrap();
}

#[test]
fn both_ends_learn_why_they_cannot_talk() {
    Runtime::run(1, |runtime| async move {
        for (caller, purpose, expected) in [
            (Credentials::new(ClusterId(2), [1; 32]), Purpose::Mesh, Refusal::OtherCluster),
            (Credentials::new(ClusterId(1), [2; 32]), Purpose::Mesh, Refusal::WrongSecret),
            (plain(), Purpose::Admin, Refusal::OtherPurpose),
            (encrypted(certificates()), Purpose::Mesh, Refusal::TlsMismatch),
        ] {
            let (caller, callee) = meet(&runtime, &caller, &plain(), purpose).await;
            for outcome in [caller, callee] {
                assert!(matches!(outcome, Err(Error::Refused(refusal)) if refusal == expected));
            }
        }
    })
    .unwrap();
}

#[test]
fn each_end_needs_a_certificate_from_the_clusters_authority() {
    Runtime::run(1, |runtime| async move {
        let (ours, [theirs, certificate, key]) = (certificates(), certificates());
        // It trusts our authority too, so that only our end can refuse.
        let stranger = encrypted([theirs + &ours[0], certificate, key]);
        let member = encrypted(ours);
        for (caller, callee) in [(&stranger, &member), (&member, &stranger)] {
            let (caller, callee) = meet(&runtime, caller, callee, Purpose::Mesh).await;
            assert!(caller.is_err() && callee.is_err());
        }
    })
    .unwrap();
}

#[test]
fn another_version_is_told_ours() {
    Runtime::run(1, |runtime| async move {
        let listener = runtime.listen("127.0.0.1:0").unwrap();
        let mut caller = runtime.connect(listener.address()).await.unwrap();
        caller.write_all(&[&b"CONCLAVE"[..], &[0xff, 0], &[0xff; 26]].concat()).await.unwrap();
        let outcome =
            accept(&runtime, &plain(), listener.accept().await.unwrap().0, Purpose::Mesh).await;
        assert!(matches!(outcome, Err(Error::OtherRelease(other)) if other.is_later()));
        let mut answer = Vec::new();
        caller.read_to_end(&mut answer).await.unwrap();
        assert_eq!(answer[8..10], [conclave_transport::PROTOCOL_VERSION.to_le_bytes()[0], 2]);
    })
    .unwrap();
}

#[test]
fn an_oversized_frame_is_refused_from_its_length_alone() {
    Runtime::run(1, |runtime| async move {
        let (caller, callee) = meet(&runtime, &plain(), &plain(), Purpose::Mesh).await;
        let (mut writer, mut reader) = (caller.unwrap().writer, callee.unwrap().reader);
        reader.set_limit(100);
        writer.write_frames(&101_u32.to_le_bytes()).await.unwrap();
        assert!(matches!(reader.next().await, Err(Error::TooLarge { length: 101, limit: 100 })));
    })
    .unwrap();
}

#[test]
fn a_flood_from_a_members_own_host_does_not_keep_it_out() {
    Runtime::run(1, |runtime| async move {
        let (listener, lobby) = (runtime.listen("127.0.0.1:0").unwrap(), Lobby::new(4));
        let (runtime, lobby, credentials) = (&runtime, &lobby, &plain());
        let handshake = |(stream, peer): (_, String)| async move {
            let greet_and_flood = |mut permit: Permit| async move {
                let incoming = permit.greet(runtime, credentials, stream, &[Purpose::Mesh]).await?;
                let stranger = || lobby.admit("127.0.0.1:1", std::future::pending::<Outcome>());
                let mut flood = Vec::from_iter((0..100).map(|_| Box::pin(stranger())));
                assert!(flood.iter_mut().all(|it| it.now_or_never().is_none()));
                runtime.yield_now().await;
                incoming.authenticate(runtime, credentials).await
            };
            lobby.with_permit(&peer, greet_and_flood).await
        };
        let (changing, guess) = ([[2; 32], [1; 32]], [[2; 32]; 2]);
        for (secrets, is_member) in [(changing, true), (guess, false)] {
            let caller = Credentials::with_secrets(ClusterId(1), secrets);
            let calling = connect(runtime, &caller, listener.address(), Purpose::Mesh);
            let accepting = async { handshake(listener.accept().await.unwrap()).await };
            let callee = tokio::join!(calling, accepting).1;
            assert!(if is_member { callee.is_ok() } else { matches!(callee, Err(Error::Closed)) });
        }
    })
    .unwrap();
}
