//! The fixtures' backups as golden bytes, and what their conversion has to meet.

use conclave_backup::{Folder, Key, unlock};
use conclave_fixtures::Fixture;
use conclave_pages::{PageCopy, PageId};
use conclave_plan::catalog::Object;
use conclave_runtime::Runtime;
use conclave_types::codec;
use futures::TryStreamExt;

use super::node::Node;
use super::*;

fn with_backup(release: &'static str, test: impl AsyncFnOnce(Backup)) {
    let (fixture, mut key) = (Fixture::unpack(release, "backup"), Key::default());
    key[31] = 7;
    let open = async |_| {
        let folder = Arc::new(Folder::open(&fixture.path("backup")).unwrap());
        let store = unlock(folder, fixture.path("key").exists().then_some(key)).await.unwrap();
        test(Backup::open(store, None).await.unwrap()).await;
    };
    Runtime::run(1, open).unwrap();
}

async fn pages_from(backup: &Backup, first: u64) -> Result<Vec<PageCopy>> {
    backup.contents().pages_from(PageId(first), &Settings::default()).try_collect().await
}

#[test]
fn golden_bytes_of_the_catalog() {
    with_backup("20d960c", async |backup| {
        let rows = backup.contents().root_rows(&Settings::default()).await.unwrap();
        let mut kinds = std::collections::BTreeSet::new();
        for (key, value) in rows.iter().filter(|(key, _)| key[0] == OBJECT_PREFIX) {
            let object: Object = codec::decode(value).unwrap();
            assert_eq!(codec::encode(&object.key()), key[1..], "{}", object.title());
            assert_eq!(codec::encode(&object), *value, "{}", object.title());
            kinds.insert(value[0]);
        }
        assert_eq!(Vec::from_iter(kinds), [0, 1, 2, 3, 4, 6, 7, 8, 9], "all but holds");
    });
}

#[test]
fn golden_bytes_of_a_backup_s_manifest() {
    with_backup("20d960c", async |Backup { store, manifest, .. }| {
        let length = store.list().await.unwrap()["manifest"];
        let file = store.read("manifest".into(), 0..length).await.unwrap();
        // Format 8 is format 3, a cut and a level, of which this has neither.
        assert_eq!(codec::encode(&manifest), [&file[20..file.len() - 4], &[0, 0]].concat());
    });
}

#[test]
fn a_conversion_can_be_resumed_at_any_page() {
    for release in ["bd4fd95", "4faee0d"] {
        with_backup(release, async |backup| {
            assert_eq!(backup.warnings, [""; 0]);
            let all = pages_from(&backup, 0).await.unwrap();
            assert!(all.is_sorted_by(|a, b| a.page() < b.page()));
            let again = Backup::open(backup.store.clone(), None).await.unwrap();
            for skipped in [1, all.len() / 2, all.len() - 1] {
                let rest = pages_from(&again, all[skipped].page().0).await.unwrap();
                let contents = |it: &PageCopy| (it.page(), it.version(), *it.body());
                assert!(rest.iter().map(contents).eq(all[skipped..].iter().map(contents)));
            }
        });
    }
}

#[test]
fn the_backup_of_bd4fd95_has_nodes_that_overflow_and_a_piece_like_a_tombstone() {
    with_backup("bd4fd95", async |backup| {
        assert!(backup.pages.as_ref().unwrap().overflow.clone().count() > 2, "a root takes two");
        let pages = pages_from(&backup, 0).await.unwrap();
        let nodes = pages.iter().filter_map(|page| Node::decode(page.body(), Format::WithMarks));
        assert_eq!(nodes.flat_map(|node| node.cells).filter(|it| it.1 == [0xF7, 0]).count(), 1);
    });
}

#[test]
fn a_page_that_an_old_backup_lacks_is_noticed() {
    with_backup("bd4fd95", async |Backup { store, manifest, .. }| {
        let (survey, entries) = Survey::take(store, manifest, Format::WithoutMarks).await.unwrap();
        let mut pages = survey.with_root_tree(entries).unwrap();
        pages.overflow.end -= 1;
        let all = conclave_backup::Conversion::pages(&pages).try_collect::<Vec<_>>().await;
        assert!(matches!(all, Err(Error::MissingPage(_))));
    });
}

#[test]
fn a_view_that_no_longer_binds_is_named_and_costs_no_data() {
    with_backup("4faee0d", async |backup| {
        let (_, warnings) = restate_view(&backup, "SELECT vanished()").await;
        assert!(matches!(&warnings[..], [one] if one.starts_with("view rounded")), "{warnings:?}");
    });
}

/// The user has a `round(double precision, int)`, which today's rules would choose for integers.
#[test]
fn a_stored_call_means_the_function_that_it_meant() {
    with_backup("4faee0d", async |backup| {
        let text = "SELECT public.round(1, 2) AS built_in, public.round(public.round(1, 2)::float8, 2) AS own";
        let (text, warnings) = restate_view(&backup, text).await;
        let meant = "SELECT pg_catalog.round(1, 2) AS built_in, \
                     public.round(pg_catalog.round(1, 2)::float8, 2) AS own";
        assert_eq!((&*text, warnings.len()), (meant, 0));
    });
}

/// What becomes of a view with this text, and the warnings.
async fn restate_view(backup: &Backup, text: &str) -> (String, Vec<String>) {
    const KEY: &[u8] = b"\x01\x00\x07rounded";
    let view = |row: &[u8]| match codec::decode(row) {
        Ok(Object::View(view)) => view,
        _ => panic!("the fixture has this view"),
    };
    let old = Contents::from((&backup.store, &backup.manifest));
    let mut rows = old.root_rows(&Settings::default()).await.unwrap();
    let mut changed = view(&rows[KEY]);
    Arc::make_mut(&mut changed).text = text.into();
    rows.insert(KEY.into(), codec::encode(&Object::View(changed)));
    let warnings = texts::restate(&mut rows).unwrap();
    (view(&rows[KEY]).text.clone(), warnings)
}
